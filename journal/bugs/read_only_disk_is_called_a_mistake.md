# One machine's read-only disk was called a mistake

**Showed.** Rank 0's disk, where it gathers an output for the submitter, turned read-only. The job ended with status 1 beside a spare.

**Cause.** EROFS, EACCES and ENOENT were the user's mistake on whichever machine they were met.

**Fix.** As for [a missing input](later_input_missing_on_one_machine_ends_the_job.md); each machine tries to make a hidden folder beside the output.
To call every such error trouble would have paused a job whose output directory is read-only everywhere.

**Cost.** After such an error, the other machines may be left with an empty output directory.

**Test.** `tests/files/test_one_machine_lacks.py`, the cases `writes`.

**Found by** a tester of the cluster's core.
