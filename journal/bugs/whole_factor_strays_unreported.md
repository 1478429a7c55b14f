# A factor or a key's condition failed at a zero, unreported

**Showed.** With a sparse `A` and a `t` of `int`s, `A * t[f(i, j)]` was no error if the subscript left `t` only at zeros of `A`. Nor was a division by zero in the
condition of a key, as in `max[i in R, j in R per if 10 div (i - 3) > 0 and A != 0 then 1 else 2](A)`. The results were otherwise right.

**Cause.** A factor's reads were checked by the test that it is finite, which a whole number does not need. Keys were searched only in sums.

**Fix.** The search of `strays.cpp` looks into whole factors, and into the conditions of keys whose zeros are skipped.

**Cost.** That search, if such a factor has a subscript that might stray.

**Test.** `tests/compiler/test_sparse_guards.py`: `test_an_error_is_reported_at_a_nonzero_and_at_a_dense_zero`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

**Since then** errors at skipped zeros are no longer promised, and the search and its tests have gone: see [guards.md](../guards.md).
