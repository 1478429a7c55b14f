# Mending `dt` of a failed `each` rewrote the earlier days

**Found by.** A check of a fix.

**Showed.** A job failed on its third day, in members that take `int(50 / dt)` steps. With another `dt`, the lines and files of the first two days changed too. No release had this.

**Cause.** [Mending a saved trip](lower_dt_read_into_a_let_cannot_mend_its_trip.md) started over as a finished job does, with every limit at its latest value, and on one machine every tunable.

**Fix.** It keeps the first values, and each change in its place.

**Cost.** None.

**Test.** `test_a_lower_step_mends_a_trip_that_was_split_and_spares_those_before` in `tests/launch/test_late_changes.py`.
