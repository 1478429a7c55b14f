# A job succeeded although its output had been overwritten

**Showed.** Another run wrote `u.npy` after the job had, and the job ended with 0 and the other's values in its output. Only running it again noticed.

**Cause.** At the end only the outputs written while the submitter was away were compared with their hashes.

**Fix.** So are all that were written before the last iteration. One that holds other values gives status 75, and is left as it is. One that has been moved away does not, since users do that to make room.
A NetCDF variable is hashed as it was written, since a longer neighbour stretches it.

**Cost.** The submitter reads those outputs once more at the end of a job that saves.

**Test.** `test_a_job_does_not_succeed_with_anothers_values_in_its_output` in `tests/files/test_deliveries.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
