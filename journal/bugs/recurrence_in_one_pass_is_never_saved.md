# A recurrence in one pass had no iterations

**Showed.** `for t in 1..301 { [r in Traces] y[r, t] = ... }` made no iterations, though the manual listed no such exception.

**Cause.** The loop moves inside one sweep, so no trip is complete before the last.

**Fix.** **Only the manual changed.** Such a loop is one statement: it visits each element of its arrays once, so a crash loses one pass, as in any statement.
The manual now says so, and that `iterate` has it saved as it goes.

**Cost.** Two changes of the code were thought through and not made. Stretches of 50 trips could still lose 100. Keeping the loop only in jobs that save would
settle other layouts, and so make bits depend on checkpoints.

**Test.** `test_every_trip_is_an_iteration_and_can_be_resumed_from` in `tests/faults/test_saved_state.py` holds `iterate` to that.
