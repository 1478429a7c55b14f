# A dataset that a job wrote by two names was called overwritten

**Showed.** A job that saves wrote `u.h5:run7/u`, iterated, and wrote `u.h5:latest/u`, where `latest` is a link to the group `run7`. It ended with 75, "has been overwritten", although the file was right.

**Cause.** A job lists its datasets by their names, so [its check at the end](overwritten_output_is_not_noticed.md) took its own later write for another's.

**Fix.** A write is noted under every listed name that leads to the same dataset.

**Cost.** If the job has written datasets of that name in other groups, a write looks at each of them.

**Test.** `tests/files/test_hdf5_links.py`: `test_a_job_may_write_one_dataset_by_two_names`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
