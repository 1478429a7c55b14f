# A test made a pass over the zeros of a vast array that it had ruled out

**Showed.** `if max(A) > 5 and sum[i in R, j in R](cos(A[i, j] + i - j)) > 0`, with a sparse `A` of 300,000 rows and a false first operand, never ended.
With a first operand under a narrow mask that was so already; [taking a sparse reduction as a companion](sparse_reductions_never_share_a_round.md) made it so for the rest.

**Cause.** `hoist_tests` took any sweep over an array's region for a pass over memory. That of a sparse array is not, and its companion may have visited only the nonzeros.

**Fix.** `is_affordable`: a reduction runs unasked only if some array over its region is dense, if it visits only nonzeros, or if its companion has visited all that it will.

**Cost.** The others keep their own rounds.

**Test.** `test_a_pass_over_the_zeros_of_a_vast_array_is_not_made_unasked` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
