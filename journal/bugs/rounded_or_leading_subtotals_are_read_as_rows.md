# Rounded or leading subtotals were read as rows

**Found by.** A review.

**Showed.** `Total,3.67` below 1.33 and 2.33 was counted, and so was a total above its rows.

**Cause.** A repeated label was refused only if it was the exact sum of the rows before it.

**Fix.** The sum may be off by the rounding of its terms, up to a twentieth, and may be of the rows that follow.

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "rounded subtotals" and the next.
