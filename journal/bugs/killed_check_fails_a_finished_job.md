# A finished job ended with 75 if the process that checked an output was killed

**Showed.** In the check of the promises (seed 4000267), the HDF5 library's process on the submitter was killed just after the job had finished. The command ended with 75. Given again, it said that the job had finished.

**Cause.** The command [checks earlier outputs](overwritten_output_is_not_noticed.md) at the end, when no recovery follows a failure.

**Fix.** `files::hash_now` tries three times. A command that is given again reads the pieces of an output through it too.

**Cost.** None.

**Test.** `tests/files/test_deliveries.py`: `test_a_finished_job_outlives_the_process_that_checks_its_dataset`, and the next.

**Found by** an independent check of the promises.
