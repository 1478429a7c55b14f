# A power cut left an empty `.tessel-JOB` among the outputs

**Showed** The file stayed for good.

**Cause** Its removal was not always synced, and a job without checkpoints gets new keys, and so a new name, when it is run again.

**Fix** The removal is synced, and the signs, fences and drafts of the old name are removed before its keys are. One is still left if the job's
directory is thrown away.

**Cost** A sync of the directory at the end of a job without checkpoints.

**Test** `tests/files/test_deliveries.py`, `test_the_next_job_removes_the_marks_of_one_that_was_cut_off`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
