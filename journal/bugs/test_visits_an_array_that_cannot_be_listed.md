# A test visited all of a vast array that it had ruled out, if its border was not zero

**Showed.** `max(A) > 5 and sum(A@(0, 1)) > 0`, with a vast sparse `A` of `border 1` and a false first operand, never ended.

**Cause.** [`is_affordable`](test_runs_a_vast_reduction_unasked.md) took it that only a dense array cannot be listed. Nor can one that is read on a border that is not zero.

**Fix.** Each array of the pattern must be read at the indices themselves, or at a shift with a border of zero.

**Cost.** The others keep their own rounds.

**Test.** `test_a_sparse_array_that_cannot_be_listed_is_not_visited_unasked` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
