# A reduction that was moved before its test failed, or never ended

**Showed.** `max(x) < 5 and quantile_of(n, q)(x) > 3` stopped on the quantile's `assert` though the left side was false. A sum over a vast region ran unasked after one that a band made cheap.

**Cause.** `passes/hoist_tests.cpp` trusted all the library's reductions, and took an equal region for an equal cost.

**Fix.** A reduction with an `assert` is not trusted, and one moves only if it is over one of its arrays (`Effects::trusts_sizes`).

**Cost.** Those take a round of their own again.

**Test.** `tests/at_scale/test_ordinary_spellings.py`: `test_a_reduction_that_its_test_protects_stays_behind_it`, `test_a_vast_reduction_does_not_join_a_narrow_one_unasked`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
