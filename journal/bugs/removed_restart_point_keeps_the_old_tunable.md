# A removed restart point kept the old tunable

**Found by.** A check of a fix.

**Showed.** After `rm -r restart.point`, a new value held only from the last line that the earlier run had shown.

**Cause.** The frontier outlived the point.

**Fix.** A job on one machine that has no point starts over with its latest values.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_so_does_any_value_once_the_restart_point_is_removed`.
