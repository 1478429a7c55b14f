# A damped side stalls when its tolerance is tightened

**Found by.** A check of a fix.

**Showed.** After a tunable tolerance was tightened, a damped side of `lsqr_many` that had already stopped made no more iterations. It ends as `Stop.stalled`, so it claims nothing false, but the advice about the transpose misleads.

**Cause.** Damping is towards the first guess, so a second leg would solve another problem, and the side's recurrence is gone.

**Not yet fixed.** Nothing was tried. Keeping the guess, and starting such a side again from it, would cost one more array like `x`.

**Test.** `test_a_damped_side_that_had_stopped_follows_a_tightened_tolerance` in `tests/library/test_outcomes.py`, which is expected to fail.
