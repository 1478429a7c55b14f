# `bicgstab` stood still at a small limit

**Showed.** If its residual was up when the iterations ran out, it gave back the guess, so calling it again and again gained nothing.

**Cause.** It goes back to the best `x` that it has measured.

**Fix.** It takes the least residual on the line through that and the last `x`. `cg` was right to keep its last `x`, as SciPy does: its error falls even while its residual rises.

**Cost.** Two more products, in that case.

**Test.** `tests/library/test_solvers.py`: `test_bicgstab_gains_even_if_its_residual_is_up_at_the_limit`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
