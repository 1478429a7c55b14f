# A restored output directory ended with status 0

**Showed.** The directory was put back while the job was stopped. The job finished with 5 of its 10 files, and a notice.

**Cause.** The publisher could not tell a backup from a user who removes files.

**Fix.** Each output directory has a hidden count that rises with each publication. If it has fallen and a result is gone, the job ends with 75 and replaces no input. See [one history](../one-history.md).

**Cost.** A hidden file while the job lives, and one or two small writes for each publication.

**Test.** In `tests/launch`, test_histories.py: `test_an_output_directory_that_was_put_back_is_told_from_a_removed_file`.

**Found by** a search of 074b70fd.
