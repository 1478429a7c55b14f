# A damped solver reported another residual

**Found by.** A search of 074b70fd.

**Showed.** With `damping`, the `residual` of `lsqr` and `lsmr` was 20 times the norm of `b - apply(x)`. So were those of the `_many` forms, and what `watch` got.

**Cause.** They gave the residual of the stacked problem. Two tests expected that, against the manual.

**Fix.** The outcome has the measured norm of `b - apply(x)`. `watch` gets the recurrence's residual without the damped part.

**Cost.** Six more scalars. No `x` changes.

**Test.** `test_a_damped_solver_reports_the_residual_without_the_damping` in `tests/library/test_outcomes.py`, against SciPy's iterates.
