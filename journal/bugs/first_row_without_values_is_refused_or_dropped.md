# A first row without values was dropped, or refused

**Showed.** `north,,M` was dropped as units. pandas's first row `2020-01-01,` was refused below any comment, and so were units beside `GMT`. This was never released.

**Cause.** [The fix before](first_row_with_a_remark_is_dropped_as_units.md) judged a line of units by the case of its text, and took any title for the upper line of a header.

**Fix.** It goes by the unit itself: one that could be a flag or a remark counts only in a line of nothing else. The upper line must begin with a separator.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "a first row with a flag beside a gap" and the next two.

**Found by** a check of the fix.
