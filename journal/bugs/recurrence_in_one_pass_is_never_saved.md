# A recurrence in one pass had no iterations

**Showed.** `for t in 1..301 { [r in Traces] y[r, t] = ... }` made no iterations, so a crash lost all its trips.

**Cause.** The loop moved inside one sweep, so no trip was complete before the last.

**Fix.** A loop whose trips count stays a loop, whether or not the job saves. Only one inside an `iterate` still runs as one pass. Stretches of 50 trips were not tried: they could still lose 100.

**Cost.** Outside an `iterate`, a two-pole filter along 5,000 traces of 2,000 samples takes ten times as long (0.17 s against 0.017 s), and `explain` warns of it.

**Test.** `test_every_trip_is_an_iteration_and_can_be_resumed_from[a recurrence in one pass]` in `tests/faults/test_saved_state.py`.

**Found by** the independent review of 7604032.
