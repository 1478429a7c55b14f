# Repeated subtotals were read as rows

**Showed.** `Mon,Total,3` and `Tue,Total,6` doubled a sum. And pandas's `station,,`, below a header of two levels, was a row of NaNs.

**Cause.** A label that came again was taken for one of its column's values.

**Fix.** The rows since the last such label are added up. If half the labelled rows are those sums, the table is refused. So is that line of pandas's.

**Cost.** A table with such labels is read once more.

**Test.** `tests/files/test_table_lines.py`: "subtotals" and the next.

**Found by** a check of the fix.
