# A mended input leaves files of the bad one

**Found by.** A search of 16550526.

**Showed.** A failed job resumed with a mended input and ended with 0. A file that only the bad data had caused stayed, unmentioned.

**Cause.** Unsaved writes can be taken back only in a job with tunables.

**Partly fixed.** The job names such files when it finishes, but not a dataset in an HDF5 file that it still writes. On one machine, a changed input that was read after the point is refused unless the job failed.
Taking the writes back in every job [lost results](refused_retry_deletes_published_results.md), and was undone. They should go only once the job has got past them.

**Test.** `test_no_file_of_the_bad_input_stays` in `tests/launch/test_mending.py`, which is expected to fail.
