# A reduction in a condition read outside an array, unreported, at a sparse array's zeros

**Showed.** `A = if sum[k in 0..40](x[abs(i - j) + 2 * k]) > 0 then A else 0` gave no error if `A` was stored sparsely and the sum left `x` only where `A` was zero. The interpreter reported it. Nor did a failing condition in the input of a reduction whose zeros are counted.

**Cause.** [The search for failures at the zeros](condition_that_fails_at_a_zero_goes_unreported.md) did not look into reductions, and a query that counts zeros did not ask for it.

**Fix.** The search goes into a reduction's mask and inputs, with its indices added to the statement's. All forms of a reduction's query start from one, which asks for the search.

**Cost.** Such a statement compiles more slowly. If the reduction's bounds are read from an array or can fail, it is evaluated at every index, up to 2^30.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_so_is_a_read_outside_an_array_by_a_reduction_in_the_condition`, and the last cases of the two tests after it.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

**Since then** errors at skipped zeros are no longer promised, and the search and its tests have gone: see [guards.md](../guards.md).
