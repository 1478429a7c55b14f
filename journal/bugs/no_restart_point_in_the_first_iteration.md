# Open: one machine makes no restart point during the first iteration

**Showed.** A job on one machine was stopped in a long first iteration of slow `extern` calls. It began again from the start. The answer is the same.

**Cause.** `RestartPoints::order` gives no order until an iteration has ended, and that class takes iteration 0 to mean that there is no point.

**Not yet fixed, and not tried,** for lack of time. The workers can already obey at [an interim point](../interim-saves.md). The class must ask `is_start()`, and a stop must not wait in vain for a program that has no loop.

**Test.** `test_a_stop_keeps_such_a_loops_trips[first on one machine]` in `tests/faults/test_members_trips.py`, expected to fail.

**Found by** a check of a fix.
