# A job without checkpoints took an old file on a new submitter for its own

**Showed.** The submitter died, and the same command attached from a machine with its own directory at that path. The job ended with status 0 although an earlier output there was another run's, or an HDF5 file lacked its earlier datasets.
And a job that read its output back got that other run's values, which it had not before [rank 0 asked each new submitter](new_submitter_inherits_the_proof_of_sharing.md).

**Cause.** Such a job hashed no outputs. They were checked only for being there, and what was fetched was not checked at all.

**Fix.** It hashes them as a saving job does whenever it has a submitter on the network, and the same check at the end applies. It reads back its own file if that is still here, and otherwise only one with the right hash.

**Cost.** Rank 0 reads each output once more, except on one machine or simulated ones. If the keeper was replaced and an output has been moved away, the job says so, with status 75.

**Test.** `test_without_checkpoints_it_says_which_of_them_stayed_with_the_last` and the next in `tests/files/test_deliveries.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
