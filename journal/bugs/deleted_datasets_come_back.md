# Deleted datasets came back

**Showed** Without a shared directory, a new HDF5 output held the datasets of an earlier job's file that the user had deleted.

**Cause** If the submitter had no such file, rank 0 built on its machine's old copy.

**Fix** A write builds only on what the submitter sends, or on nothing. The submitter takes the result under the file's lock, and only if its file
still has the hash that it had when it was fetched; otherwise the write is made again.

**Cost** The submitter's file is fetched for every write, and no longer only for the first, and is hashed three times.

**Test** `tests/files/test_deliveries.py`, `test_a_machines_old_file_gives_no_datasets_to_a_new_one`.

**Found by** the independent review of 7604032.
