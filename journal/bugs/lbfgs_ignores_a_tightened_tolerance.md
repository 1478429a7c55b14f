# `lbfgs` ignored a tightened tolerance

**Found by.** A search of 074b70fd.

**Showed.** After a finished job's tolerance went from 1e-2 to 1e-10, it took no step, and said that it had converged.

**Cause.** Its verdict, and two counts of calm steps that depend on the tolerance, were in the checkpoint.

**Fix.** It keeps only measurements of its last eight steps. `reason_of_descent` derives the verdict from those and the present tolerance, for the loop and for the outcome. Likewise `retuned` reopens one of many sides that was solved to an earlier tolerance.

**Cost.** Forty more numbers in a checkpoint.

**Test.** `test_nothing_is_called_converged_at_a_tolerance_that_was_tightened_since` in `tests/library/test_outcomes.py`.
