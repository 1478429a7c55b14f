# Mending a later shot spoiled a finished one

**Showed.** A job failed in one shot, and its last save lay inside the shot before. The mending change was made there, so that sound shot saw two values, and the job ended with status 0. No release had this.

**Cause.** We had let the clock save a trip before its last use of a tunable, and made a change at that save.

**Fix.** That [is undone](some_loops_offer_no_save.md).

**Cost.** Such a trip is not saved until it ends, as in 0.2.0.

**Test.** `test_a_lower_step_mends_a_slow_trip_that_has_gone_wrong` in `tests/faults/test_saves_in_every_loop.py`.

**Found by** a check of a fix.
