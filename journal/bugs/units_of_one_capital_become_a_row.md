# Units of one capital became a row

**Found by.** A check of a fix. The other cases came from a search for the same cause.

**Showed.** Below a header, `unit,,K,V` was read as a row of NaN, as in 0.2.0. So were `UTC,` above dates, `NaN,km`, a unit above a column with one flag in it, and the index's name below a header of pandas whose two levels were named, quoted, or units. `km,1` gave a row with the value 1. And below `T,K`, the units `K,GPa` were taken for the header, so `K` gave the temperatures.

**Cause.** A line was a row unless one of a few tests objected, and those let pass any capital, any number, and any column that had some text.

**Fix.** The line below the header is a row only if it has no text above numbers, and no unit. See [the decision](../tables-line-by-line.md#the-line-below-the-header).

**Cost.** A first row without any number, and with a flag above numbers, needs `:empty_rows=nan`.

**Test.** `tests/files/test_lines_of_units.py`.
