# Python did not sync the inputs that it saves for a job

**Showed.** By reading, and by watching the calls of `fsync`. After a power cut `JOB/python/x.npy` could be empty beside a saved checkpoint, and the same call was then refused: "the input differs from the job's".

**Cause.** The file was renamed into place without a sync.

**Fix.** With `job=`, each input is synced before it takes its name, and the folders before the command starts.

**Cost.** Such a call waits for its inputs to reach the disk.

**Test.** `tests/python/test_exact_results.py`: `test_the_inputs_of_a_job_are_synced_before_it_starts`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
