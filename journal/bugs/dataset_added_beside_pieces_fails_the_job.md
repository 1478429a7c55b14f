# A dataset that was added beside one in pieces failed the job

**Showed.** A job wrote `u.h5` with `--pieces`, another added a dataset to it, and the first ended with 75: "u.h5 has been overwritten". That came with [the test for overwritten outputs](overwritten_output_is_not_noticed.md).

**Cause.** Rank 0 cannot hash values that are in pieces, so the job answered for the bytes of the whole file.

**Fix.** Such a dataset is known by the name of the `~pieces-HASH` that it shows, which stands for its values (`files::hash_now`).

**Cost.** None.

**Test.** `tests/files/test_deliveries.py`: `test_a_job_answers_for_its_dataset_in_pieces_and_not_for_the_whole_file`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
