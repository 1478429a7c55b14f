# A rerun on one machine forgot its tunables

**Showed.** Once an output was touched, the same command overwrote the results with those of the defaults.

**Cause.** The changes went with the restart point.

**Fix.** `job.history` outlasts it, and a run from the start repeats them.

**Cost.** None.

**Test.** In `tests/launch`, test_one_machine.py: `test_a_run_from_the_start_repeats_the_changes`.

**Found by** a check of a fix.
