# Outputs of an earlier finish pass for the user's changes

**Found by.** The simulator of histories.

**Showed.** A finished job's limit was raised, and its output directory was then put back from a backup of that finish. It named the files that were gone, but ended with 0.

**Cause.** A finished job leaves no count among its outputs, so that backup looks like a directory that its user has emptied. Nor does a count give away outputs that are ahead of a restored directory.

**Fix.** A directory that has been emptied has none of the job's files. One that has some, and no count, was put back. This holds only for a job with tunables: no other has two different finishes, and any other removes its counts when it fails.
A file that holds an earlier run's values [is known by its hash](../one-history.md#the-files-of-a-failed-job).

**Wrong guess.** That it would take a count that outlasts the job.

**What stays.** A backup with none of the job's files is the same as their removal. And if only the job's directory is restored, a file that it had published and that a later command overwrote is like any that was changed afterwards. Both are named.

**Cost.** If you move such a job's output directory away before its end, and copy only some outputs back, it ends with 75, and the same command computes the others again.

**Test.** `test_outputs_that_are_put_back_to_an_earlier_finish_do_not_end_with_zero` in `tests/launch/test_finished_jobs.py`.
