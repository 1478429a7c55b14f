# `--trap-nan` read a block outside its guard (partly open)

**Found by.** A check of a fix.

**Showed.** Above 2^36 indices, `B = if i < 10 and j < 10 then 2 * C[i, j] else 0` failed with a false index error, and after a first fix was refused for 8 TB. So was a masked `+=`.
A NaN that a comparison turns into a zero was missed, and a mask that compares floats made the test visit every index.

| Cause | Fix |
|---|---|
| [Our test before the store](trap_nan_misses_a_vast_matrix_changed_in_place.md) read `C` before its guard | Only a read that has no guard, or one of the target, is used |
| A traversal needs every subscript to stay inside its array, whatever guards it. Failing that, the statement visited every index, also without the option | It lists the entries instead. And the trap keeps its test out of the mask |
| The `+=` was tested before the first store to `B`, which was not yet sparse | A vast array that has never been written becomes sparse when a query asks |
| The test after the store sees only nonzeros, and a mask was tested everywhere | Such a test runs over just the dimensions that it follows. If it follows all within a band, it is stored in a sparse array of its own, so that interval arithmetic skips for it too |

**Cost.** A sparse statement that reads an array over another region under a condition has one more version to compile.

**Still open.** On such a vast region, a comparison of a NaN that takes all the indices to make, as `log(x[i] - x[j])` does, and that no band guards, is tested only at nonzeros: anything more is a visit to every index.

**Test.** `test_more_vast_stores` in `tests/runtime/test_nan_traps.py`, of which that case is expected to fail, and `test_a_read_that_its_condition_keeps_inside_visits_no_zero` in `tests/sparse/test_errors_at_zeros.py`.
