# An early requeue dropped a new submission's setting

**Found by.** A search of 074b70fd.

**Showed.** A script that was submitted anew to set a tunable back never set it, if Slurm requeued it at its start.

**Cause.** A requeued command dropped every value that the job had ever had.

**Fix.** The job's directory notes which values each Slurm job has given, in `batch-values/`, and only those are dropped. That now holds on one machine too.

**Cost.** An empty file for each value.

**Test.** `test_a_new_submission_sets_a_tunable_back_even_if_it_was_requeued_before_it_could` in `tests/launch/test_sbatch.py`.
