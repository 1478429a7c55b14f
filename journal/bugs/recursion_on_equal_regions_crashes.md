# Recursion on equal regions crashed

**Showed.** A recursive function ended with status 70 if two of its arrays were over equal regions that were written differently.

**Cause.** The program's test of regions ignores the start of an empty range and the stride of one index. The registry of layouts compared bits.

**Fix.** `dense::Region` compares as the program does, and a range of fewer than two indices has the stride 1.

**Cost.** None.

**Test.** `tests/compiler/test_reads.py`, `test_equal_regions_may_be_written_differently`.

**Found by** the independent review of 7604032.
