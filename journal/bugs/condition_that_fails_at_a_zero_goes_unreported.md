# A condition that failed only at a zero went unreported

**Showed.** `A = if 5 div (i - j - 7) > 0 then A else 0` gave no error if `A` was stored sparsely and the division by zero was at none of its nonzeros. Nor did a mask, an `and`, a key, a subscript outside its array, or an `assert` in a call.

**Cause.** A pattern is taken from the branches, and nothing asked whether the condition could fail elsewhere.

**Fix.** Before a query lists entries, the search of `lower/strays.cpp` goes through the checks in its conditions, each under its own guard. Bounds rule most out; otherwise the indices at fault are counted.

**Cost.** Such a statement compiles more slowly. If bounds show nothing and the check follows all the indices, as a call that may fail can, up to 2^30 are visited each time. Beyond that, [some errors are still missed](stray_key_at_a_zero_of_a_vast_array.md).

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_condition_that_fails_at_a_zero_is_an_error`, and the two after it.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

**Since then** errors at skipped zeros are no longer promised, and the search and its tests have gone: see [guards.md](../guards.md).
