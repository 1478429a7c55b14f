# Zeros under an odd period were visited

**Found by.** A search of 074b70fd.

**Showed.** On a huge sparse array, a count by `(i + j) % 3` did not end, though one by `% 4` took no time.

**Cause.** An odd period needs a sum that cannot overflow. Once `i` had been replaced by its runs, the sum no longer looked like one.

**Fix.** The period of a later index is taken from the count as it was written, if no earlier run depends on that index.

**Cost.** None.

**Test.** `tests/runtime/test_runaway_work.py`.
