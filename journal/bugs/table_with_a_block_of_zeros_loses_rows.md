# Table with a block of zeros loses rows

**Showed.** A block of zero bytes joined two rows into one, without those between.

**Cause.** Only the first 64 bytes were tested.

**Fix.** The one reader of lines refuses a zero byte, for every format of text.

**Cost.** None.

**Test.** `test_a_column_by_its_name` in `tests/files/test_table_lines.py`, the cases "zero bytes".

**Found by** a search of 074b70fd.
