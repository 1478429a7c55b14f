# GMRES could leave x worse than its guess

**Showed.** On a singular system a cycle could raise the true residual, and its x was kept.

**Cause.** The cycle's own estimate cannot rise, but a nearly singular triangle makes it false.

**Fix.** It returns the best x that it measured.

**Cost.** One more array, and a copy in each cycle.

**Test.** `tests/library/test_solvers.py`: `test_a_system_without_a_solution_is_left_no_worse`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
