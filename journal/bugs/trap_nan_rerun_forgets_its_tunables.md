# A rerun with `--trap-nan` forgot its tunables

**Found by.** A check of a fix.

**Showed.** On one machine, a finished job's command with `--trap-nan`, `--tiles` or `--checkpoint off` replaced its results with those of the tunables' defaults. With a larger `-n` it was refused, in words about tiles.

**Cause.** It passed for another job, which started afresh. An earlier fix had excused only the number of processes.

**Fix.** One rule for every option, and for another build: a job with the same program and `param`s gets the latest values of the one before it in the directory, and says so.

**Cost.** To get a default back, one must set it, or remove the directory.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_rerun_on_one_machine_with_another_option_does_not_forget_its_tunables`.
