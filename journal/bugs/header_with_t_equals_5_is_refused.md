# A header with `T=5` was refused

**Found by.** A check of a fix.

**Showed.** `depth T=5 T=10` was called a remark. No release had this.

**Cause.** [Any setting of a number](title_with_dt_equals_is_the_header.md) counted as prose.

**Fix.** Not if its key comes again in the line.

**Cost.** None.

**Test.** `tests/files/test_doubtful_lines.py`.
