# An HDF5 file was replaced under a writer whose locking is off

**Showed.** h5py had `u.h5` open for writing with `locking=False`, as `HDF5_USE_FILE_LOCKING=FALSE` gives. A run wrote to that file and ended with 0. What h5py wrote afterwards was lost, without a word.

**Cause.** A writer was known only by its lock.

**Fix.** A read lease shows any writer on this machine, if the file is the user's own and on a local disk. It is asked for at the start of a write and just before the rename. Tessel closes its own draft for writing before the rename,
so that a frozen worker is not taken for such a program.

**Cost.** A few system calls for each write. Any program that keeps the file open for writing now has the write refused after ten seconds.

**On a file server,** or for another user's file, there is no lease. The old file is then kept under a visible name, unless it is exactly the job's own last one, or holds only the dataset that is replaced. We believed that such a writer could not be seen by any means.
That was wrong: on opening a file for writing, the library sets a flag in its superblock, in old and new versions and with locking off too. A file with that mark is now always kept, which closes the second exception. It is not waited for, since a crash leaves the mark for good.
We hoped that this would close the first too, but a test of it passed without the change: a mark that has arrived changes the file's date anyway.

**Still open.** Another machine's client may hold the mark in its cache for half a minute. A writer that opens the job's own last file in that time is not seen.

**Why it has no fix.** We tried both ways out with two clients in the guest of `tests/nfs`, on NFS 3 and 4.2, with the same results.

| Way | Trial | Result |
|---|---|---|
| See the writer | One client opens a file and writes to its start. The other asks the server for its size and dates, reads it and locks it | All is exactly as without the writer |
| Keep every old version, so that its late writes land somewhere | One client reads a file. The other replaces it, and the first reads it again | It gets the **old** bytes if the old version has been kept, and the new ones if not |

So saving the work of a writer that has turned its locking off would give old results to ordinary readers, after any job that writes a file twice. Changing the file in place would let such a writer corrupt it, as it does beside h5py.

**Test.** `test_another_users_file_is_kept_since_a_writer_whose_locking_is_off_would_not_show` in `tests/files/test_replacing.py`, and `test_or_to_one_that_held_only_what_a_run_replaces` in `tests/files/test_limits_of_formats.py`. What is open is expected to fail there.

**Found by** a tester of clients and connectors.
