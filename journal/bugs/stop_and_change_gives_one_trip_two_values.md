# A stop and a change gave one trip two values

**Showed.** A job on one machine was stopped inside a long trip, and resumed with `--set`. The rest of that trip used the new value. No release had this.

**Cause.** We had let the clock save a trip before its last use of a tunable, and made a change at that save.

**Fix.** That [is undone](some_loops_offer_no_save.md).

**Cost.** Such a trip is not saved until it ends, as in 0.2.0.

**Test.** `test_a_lower_step_mends_a_slow_trip_that_has_gone_wrong` in `tests/faults/test_saves_in_every_loop.py`.

**Found by** a check of a fix.
