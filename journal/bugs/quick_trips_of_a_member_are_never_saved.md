# A member's quick trips were never saved

**Showed.** `test_what_members_are_changing_is_not_given` failed in 3 of 8 runs, waiting for a save after 200 trips.

**Cause.** A member copied its state only once 20 ms had passed, and the job counted its trips only up to that copy. On a quick machine all 200 took less.

**Fix.** A member copies its state at every 25th trip, and waits at the 50th. See [interim saves](../interim-saves.md).

**Cost.** It is measured there.

**Test.** That test, in `tests/launch/test_export.py`, unchanged. It then passed 24 times of 24.

**Found by** repeating the suite at 074b70fd.
