# Between tabs, German thousands were read as decimals

**Found by.** A search.

**Showed.** The offset `1.250`, beside the time `0,75`, was read as 1.25.

**Cause.** Only semicolons, or a column that was read, raised a doubt about a point.

**Fix.** A decimal comma in any column does. It settles nothing, since `1,2` may be a list, and a decimal point in any column removes it. At first only the comma's own row was searched for one, as a check found. Percentages count too, and a day such as `03.04` does not. One such as `13.04` cannot be told from a number.

**Cost.** All of a row's cells are looked at, until one shows a decimal point.

**Test.** `tests/files/test_table_lines.py`: "thousands beside decimal commas".
