# Sound public files were refused

**Showed.** Nine of ObsPy's seismograms as text, which begin with 0 below their comments, were taken for pandas's Series; 0.2.0 read them. A remark that began with `Count` was taken for a total. The miniSEED channel ` cp` was not found as `cp`. And a MATLAB variable whose name matio cannot read was called absent.

**Cause.** The first two rules had been tried only on made-up tables.

**Fix.** One column below a comment has no header of pandas's. A cell of three or more words that no number follows is a remark. Spaces in a channel's name do not count. The MATLAB refusal names its cause.

**Cost.** The 0 above a Series is read as a row if someone has put a comment above it.

**Test.** "a seismogram below its comments" and "a remark like a statistic" in `tests/files/test_table_lines.py`, and the first two tests of `test_unusual_forms.py`.

**Found by** [reading the public files again](../public-files.md).
