# `--trap-nan` read a block outside its guard (partly open)

**Found by.** A check of a fix.

**Showed.** Above 2^36 indices, `B = if i < 10 and j < 10 then 2 * C[i, j] else 0` failed with a false index error. A masked `+=` is refused for 8 TB, and a NaN that a comparison turns into a zero is missed.

**Cause.** [Our test before the store](trap_nan_misses_a_vast_matrix_changed_in_place.md) read `C` before its guard. The test after it looks only at nonzeros. The `+=` was not traced.

**Fix.** The false error is gone: only a read that has no guard, or one of the target, is used. But that statement is now refused for lack of memory, as in 0.2.0. **So all three are open.**

**Cost.** None.

**Test.** `test_more_vast_stores` in `tests/runtime/test_nan_traps.py`, whose cases are expected to fail, but not with that error.
