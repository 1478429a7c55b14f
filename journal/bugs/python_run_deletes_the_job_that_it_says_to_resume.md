# Python run deletes the job that it says to resume

**Showed.** `TryLater` named a job's directory that the package had just deleted.

**Cause.** The temporary directory went unless it held an output.

**Fix.** It stays, with the inputs, and the error ends with the command that resumes the job.

**Cost.** The user must remove that directory.

**Test.** `test_a_job_that_was_stopped_can_be_resumed_without_a_name` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd by a tester.
