# A reduction with an `assert` in its `identity` visited every zero

**Showed.** Along the rows of a vast sparse matrix it asked for 8 TB. Inside another reduction, all its results were stored. Both came with the fix of `identity_runs_outside_its_if`. Under an `if` on one value, any reduction that can fail had always visited the zeros.

**Cause.** That fix puts it under a guard, and `ReducePattern` took any guard for one that it could not obey.

**Fix.** A query runs under the uniform part of its guard, so only a guard that differs by index rules it out. An inner reduction is left unfused only under a guard.

**Cost.** None.

**Test.** `tests/compiler/test_guards.py`: the two `test_a_reduction_that_can_fail_...`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
