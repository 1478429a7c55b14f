# Between tabs, German thousands were read as decimals

**Found by.** A search.

**Showed.** The offset `1.250`, beside the time `0,75`, was read as 1.25.

**Cause.** Only semicolons, or a column that was read, raised a doubt about a point.

**Fix.** A decimal comma in any column does. It settles nothing, since `1,2` may be a list.

**Cost.** Rows with a comma in some text are looked through once more.

**Test.** `tests/files/test_table_lines.py`: "thousands beside decimal commas".
