# A rerun without one input stacks its own result

**Found by.** A check of a fix.

**Showed.** A file was taken out of a globbed folder that also holds the output. The next run from the start on one machine read that output too, with status 0.

**Cause.** [A list that has lost a file](removed_bad_station_fails_the_job_for_good.md) is dropped whole.

**Fix.** A run from the start lists the folder anew, without [what earlier runs added to the list](../own-results.md).

**Wrong guess.** That dropping only the lost names would do. An added or changed station makes another job, which kept no list at all; so did a failed run that had published a file. A list could also hold the job's own files, if it looked after writing them.
One test expected the job's own output to be counted, and now expects that it is not.

**Cost.** The command lists those folders before the run.

**Test.** `test_a_rerun_without_one_input_does_not_find_its_own_result` and the five that follow it, in `tests/launch/test_own_results.py`.
