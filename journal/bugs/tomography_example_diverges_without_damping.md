# `examples/tomography.tsl` diverged without damping

**Showed.** With `damping = 0` and `smoothing = 0`, on rays that do not determine every cell, it found the model, went on, and wrote one of size 1e22, with status 0.

**Cause.** It takes `inner` steps whatever the residual. Once that is rounding noise, they go into the null space.

**Fix.** Without damping or smoothing, it stands still once r.r has fallen by 1e-24. With either, no bit changes.

**Cost.** None.

**Test.** `test_tomography_without_damping_stays_out_of_the_null_space` in `tests/examples/test_examples.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
