# A recurrence in one pass has no iterations

**Still open.** The reproducer accepts a sentence in the manual, and the manual now has one. But that is no fix.

**Showed.** `for t in 1..301 { [r in Traces] y[r, t] = ... }` makes no iterations, so a crash loses all its trips. That is one pass over its arrays, as in any statement.

**Cause.** The loop moves inside one sweep, so no trip is complete before the last.

**To try.** Two changes were thought through, and neither was built. Stretches of 50 trips could still lose 100. Keeping the loop only in jobs that save would settle
other layouts, and so make bits depend on checkpoints, unless both versions first settle the same ones.

**Test.** `test_every_trip_is_an_iteration_and_can_be_resumed_from[a recurrence in one pass]` in `tests/faults/test_saved_state.py`, which is expected to fail.
