# A stray key or store at a zero went unreported

**Showed.** A key or a store outside its region was an error with dense storage, and with sparse storage only if it fell on a nonzero.

**Cause.** Nothing looked at the keys or targets of the indices that a query skips.

**Fix.** `lower/strays.cpp` is a query's last test. The subscripts' bounds usually settle it. Otherwise those outside are counted, and if there is one
the statement visits every index and meets the error.

**Cost.** A key that is read from an array costs a pass over that, and a round. One that follows all the indices and has no plain bounds is evaluated at every
index, if there are at most 2^30: see `keyed_sum_of_a_vast_array_never_ends`.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_key_or_store_outside_is_an_error_at_a_zero_too`,
`test_keys_that_stay_inside_leave_a_vast_array_unvisited`.

**Found by** the independent review of 7604032.

**Since then** errors at skipped zeros are no longer promised, and the search and its tests have gone: see [guards.md](../guards.md).

**Then** a review asked whether a value could differ. None was found that does. A skipped zero adds nothing to a sum, and stores nothing that could be read; a reduction that counts its zeros looks at their keys.
In 150 random keyed reductions with strays, each run failed or gave the interpreter's answer with the strays masked out.
The commonest mistake, a bound or a bin that is off by one, is an error again: `check_at_zeros` in `lower/queries.cpp` evaluates an unmasked formula at the corners of its region, in a few scalar operations.
A key or a subscript such as `label[j]` is checked in a pass over `label`, without a round, and under any mask that follows only `j`.
Outside loops, one such as `min(label[i], label[j])` is checked along the diagonal of a square, which meets every label.

**Still open.** A stray can go unreported if the key and the mask together follow all the indices, and it is at none of those places. To find every one [is SAT](stray_key_at_a_zero_of_a_vast_array.md), or else a visit to every index.
The tests are in `tests/sparse/test_errors_at_zeros.py`, with one such case expected to fail.
