# A stop on one machine made no restart point during the first iteration

**Showed.** A job on one machine was stopped in a long first iteration of slow `extern` calls. It began again from the start. The answer is the same.

**Cause.** A stop ordered no point until an iteration had ended, so that it would not wait in vain for a program that has no loop.

**Fix.** The workers' board notes when one of them first asks whether a point is overdue. From then on a stop orders one.

**Cost.** Such a stop waits about a second longer.

**Test.** `test_a_stop_keeps_such_a_loops_trips[first on one machine]` in `tests/faults/test_members_trips.py`.

**Found by** a check of a fix.
