# Solvers claimed a convergence that was false

**Showed.** `bicgstab` said `converged` with a true residual larger than b; `cg`, `lsqr` and `lsmr` did likewise in `f32`.

**Cause.** They believed their recurrences.

**Fix.** All five work in legs (`Legs` in `stdlib/convergence.tsl`). After each the true error is measured, and only that converges. A recurrence that has drifted starts afresh; three legs in a row that do not deliver are `Stop.stalled`. A square solver goes back to the best x that it measured.

**Cost.** `cg` and `bicgstab` apply the operator once more for each hundredfold gain, and the square solvers keep one more array. Least squares takes one more pair of products. An `f32` problem at the default tolerance now usually says `stalled`, which is true.

**Test.** `tests/library/test_solvers.py`: `test_bicgstab_recovers...`, `test_single_precision_stalls...`, `test_a_guess_far_larger...`.

**Found by** the independent review of 7604032.
