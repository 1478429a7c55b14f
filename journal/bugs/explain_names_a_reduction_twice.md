# `explain` named a traversed reduction twice

**Showed.** `ROUND that takes max, max, norm, norm`, for one `max` and one `norm` along a sparse array's columns.

**Cause.** Versions of one reduction are known by their span, and a traversal's was that of its statement.

**Fix.** It has the reduction's own.

**Cost.** None.

**Test.** `test_a_round_names_a_traversed_reduction_once` in `tests/compiler/test_plans.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
