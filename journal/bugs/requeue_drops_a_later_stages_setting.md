# A requeue dropped a later stage's setting

**Found by.** A search of 16550526.

**Showed.** A batch script that set a tunable to 1, 2 and 1 again ended with the wrong answer, if Slurm had ever requeued it.

**Cause.** Any value that the Slurm job had ever given passed for a repetition.

**Fix.** A command is a repetition only if the script gave the same values, for the same time in a row, before the requeue.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_requeued_script_repeats_no_stage_and_drops_none`.
