# A zero right-hand side was not solved

**Showed.** With b = 0 and another guess, `bicgstab` broke down and `gmres` ran out of iterations.

**Cause.** The goal was 0.

**Fix.** A square system gives x = 0 at once. Least squares measures against its first residual.

**Cost.** None.

**Test.** `tests/library/test_solvers.py`: `test_a_zero_right_side_is_solved_from_any_guess`.

**Found by** the independent review of 7604032.
