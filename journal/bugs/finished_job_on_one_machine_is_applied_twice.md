# A finished job on one machine was applied to its own result

**Showed.** Giving its command again, as one does to attach, turned a model of 100 into 200.

**Cause.** Its directory was taken for that of a new job.

**Fix.** The same command shows the log while all results stand. A run from the start is refused while an input is not what the job first read, if the job has replaced it.

**Cost.** To repeat such a job, one must remove its directory.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_job_is_never_applied_to_its_own_result`.

**Found by** a search of 074b70fd.
