# A finished job on one machine started over when its limit was raised

**Found by.** A review of the manual.

**Showed.** It computed every iteration again. The answer was right.

**Cause.** It kept no restart point once it had finished, and its changes had a record of their own.

**Fix.** A job with tunables keeps its last point, and is taken up by the code that serves many machines. It goes on only if [a plain limit](raised_int_on_one_machine_gives_the_old_result.md) is raised. Any other value still holds from the start, as 0.2.0 documents: one rule for both would have turned a loop over `--set damping=...` into the first run's result, with status 0.

**Cost.** The point's room on the disk, until the directory is removed. A job that was shorter than one `--save-period` has no point, and repeats that much.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_finished_job_on_one_machine_goes_on_when_its_limit_is_raised`.
