# A damped side stalled when its tolerance was tightened

**Found by.** A check of a fix.

**Showed.** After a tunable tolerance was tightened, a damped side of `lsqr_many` that had already stopped made no more iterations. It ended as `Stop.stalled`, with misleading advice about the transpose.

**Cause.** Damping is towards the first guess, so a second leg would solve another problem, and the side's recurrence is gone.

**Fix.** The guess is kept, and such a side starts from it again. Its earlier answer stays until the new one is as good.

**Cost.** One more array like `x`, and that side's iterations again.

**Test.** `test_a_damped_side_that_had_stopped_follows_a_tightened_tolerance` in `tests/library/test_outcomes.py`.
