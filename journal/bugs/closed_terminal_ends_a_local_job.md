# Closing the terminal ended a job on one machine

**Showed.** Found by reading; the manual said that it goes on.

**Cause.** SIGHUP stopped every local run.

**Fix.** With `--job`, where the lines have a log, it is ignored.

**Cost.** None.

**Test.** In `tests/launch`, test_log.py: `test_a_job_on_one_machine_outlasts_its_terminal`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
