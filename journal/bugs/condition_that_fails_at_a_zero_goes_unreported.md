# Open: a condition that fails only at a zero goes unreported

**Showed.** `A = if 5 div (i - j - 7) > 0 then A else 0` gives no error if `A` is stored sparsely and the division by zero is at none of its nonzeros. The interpreter stops. No value is otherwise wrong.

**Cause.** `nonzero_pattern` in `lower/patterns.cpp` takes the pattern of the branches, and does not ask whether the condition can fail elsewhere.

**Fix.** None has been tried, for lack of time. To visit every index would refuse right programs on vast arrays, so it needs a bounded search like that of `lower/strays.cpp`.

**Cost.** None. Arrays that are now sparse by their size have this too.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_condition_that_fails_at_a_zero_is_an_error`, which is expected to fail.
