# An HDF5 file in each folder used up the descriptors

**Showed.** A run failed at its 336th shot with "Too many open files".

**Cause.** Each folder with a write that was put off kept an heir until the run ended.

**Fix.** There are at most 16. Those without notes are dismissed, and if all have notes, the writes are published at once.

**Cost.** A run that keeps adding to large files in more than 16 folders merges them more often.

**Test.** `test_writes_that_are_put_off_in_many_folders_need_few_descriptors` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
