# A job whose directory was removed ran on unseen

**Showed.** It wrote over the outputs and the state of the next job.

**Cause.** Nobody looked at the directory's identity after starting.

**Fix.** Nodes leave when the path no longer leads to their keys. The keeper, or a run on one machine, ends the job when the directory, its lock or `job.json` is gone, and writes nothing more. Rank 0 looks again before each output.

**Cost.** Each node reads two small files more a second. Renaming the directory ends a job too.

**Test.** In `tests/launch`, test_directory.py: `test_a_job_ends_when_its_directory_is_removed`, `test_a_removed_job_leaves_the_next_one_alone`.

**Found by** the independent review of 7604032.
