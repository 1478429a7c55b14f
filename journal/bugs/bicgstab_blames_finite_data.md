# `bicgstab` blamed finite data

**Found by.** A search of 074b70fd.

**Showed.** On upwind transport in `f32`, with data of 1, it gave `Stop.not_finite`.

**Cause.** Two. On a grid of 60 the method stalled and went back to its best x, which was 0, and an x of 0 was taken for an answer that underflows. And a recurrence that grows until it overflows was taken for bad data.

**Fix.** An underflow is blamed only if the residual stayed as it was. An overflow after the recurrence had grown a millionfold is `Stop.stalled`.

**Wrong guesses.** The first try ended a leg once its residual had grown by the inverse of the rounding error. But BiCGSTAB does recover from that, as an older test showed at once. The second dealt only with overflow, which the report had named; printing the history showed that this case never overflows.

**Cost.** None.

**Test.** `test_a_recurrence_that_runs_wild_does_not_blame_finite_data` in `tests/library/test_outcomes.py`.
