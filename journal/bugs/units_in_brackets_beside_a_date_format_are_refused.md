# Units in brackets beside a date's format were refused

**Showed.** `yyyy-mm-dd,[nT]` was refused, and `north,,m` was still dropped. This was never released.

**Cause.** [The fix before](first_row_without_values_is_refused_or_dropped.md) trusted only the units in its list, and trusted those in any column.

**Fix.** One word in square brackets is a unit, as is one in round brackets that is spelt like no remark. A line that could be read as a row is units only if it has nothing else.

**Cost.** None. This rule took five attempts, and stays the reader's weakest: a line of units and a row without values differ only by their words.

**Test.** `tests/files/test_table_lines.py`: "units yyyy-mm-dd,[nT]" and the next three.

**Found by** a check of the fix.
