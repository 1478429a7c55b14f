# No tunable could mend a job whose library aborted

**Found by.** A search of 16550526.

**Showed.** The change was never made, and the job crashed again.

**Cause.** Only an error of the program told which lines followed the last save. So the change fell after a line of the iteration that never ended.

**Fix.** Rank 0 tells that with each line in the 50 iterations after it resumes. At first that failed under load, when the last epoch got less far than the log, so the keeper now knows its lines' sizes.

**Cost.** One more message for each such line, in a job with tunables.

**Test.** In `tests/launch/test_mending.py`: `test_a_tunable_mends_a_job_whose_library_aborts`.
