# German thousands beside percentages or days were decimals

**Found by.** A check of [a fix](german_tsv_thousands_are_read_as_decimals.md).

**Showed.** `1.500` read as 1.5 beside `0,5%`, or beside `0,5` and `03.04`.

**Cause.** A percentage did not count as a decimal comma, and a day counted as a decimal point.

**Fix.** The first now counts, and a day with a leading zero does not. [Other days and ordinals were mended later](german_thousands_beside_ordinals_are_decimals.md).

**Cost.** None.

**Test.** `tests/files/test_table_lines.py`: "thousands beside percentages and days".
