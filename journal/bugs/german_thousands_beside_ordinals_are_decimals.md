# German thousands beside ordinals are read as decimals

**Found by.** A check of a fix.

**Showed.** Between tabs, `1.250` beside `0,75` is 1.25 if another column has `1.`, `1.1` or `13.04`. So it was in 0.2.0.

**Cause.** Any decimal point removes [the doubt](german_tsv_thousands_are_read_as_decimals.md).

**Fix.** `DecimalMarks` weighs the cells. `1.` counts for nothing. One that may be two counts, as the list `1,2`, the item `1.1` and the day `13.04` may, is outweighed by one that is hardly that, such as `0,5` or `-2.5`. If commas win, the table is refused. Letting no short point count was tried first, and refused tables with a list.
If all the marks are of the weak kind, as `1,5` beside `13.04`, the table looks just like one with a list beside decimals, and [is read as that](../tables-line-by-line.md#what-no-reader-can-tell).

**Cost.** A table with the list `0,1` and only short decimals beside `1.250` needs `decimal=point`. Cells are looked at until one has a sure point; that was not timed.

**Test.** `tests/files/test_table_lines.py`: "thousands beside ordinals", and the three cases below it.
