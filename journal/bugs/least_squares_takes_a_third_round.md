# Least squares took a third round

**Found by.** A check of a fix, as a lead.

**Showed.** `lsqr` took 910 rounds for 300 iterations in place of 610, even without damping. No release had this.

**Cause.** The first fix of [the damped residual](damped_solver_reports_another_residual.md) took a norm for `watch`, under `if damping != 0`. A round leaves its branch.

**Fix.** The length of y follows from a recurrence on scalars (`Gram`).

**Cost.** None.

**Test.** `test_watching_a_damped_solver_costs_no_round` in `tests/library/test_outcomes.py`.
