# An HDF5 file was replaced under a writer whose locking is off

**Showed.** h5py had `u.h5` open for writing with `locking=False`, as `HDF5_USE_FILE_LOCKING=FALSE` gives. A run wrote to that file and ended with 0. What h5py wrote afterwards was lost, without a word.

**Cause.** A writer was known only by its lock.

**Fix.** A read lease shows any writer on this machine, if the file is the user's own and on a local disk. It is asked for at the start of a write and just before the rename. Tessel closes its own draft for writing before the rename,
so that a frozen worker is not taken for such a program. A writer without locks on a network file system, or of another user's file, cannot be seen by any means; `docs/files.md` says so.

**Cost.** A few system calls for each write. Any program that keeps the file open for writing now has the write refused after ten seconds.

**Closed by** [writing once](../write-once.md). Where a writer would not show, the old file is kept under a visible name. What remains is a writer without locks that opens the job's own last file on a file server, which would ruin it beside any other HDF5 writer too.

**Test.** `test_another_users_file_is_kept_since_a_writer_whose_locking_is_off_would_not_show` in `tests/files/test_replacing.py`. What remains is expected to fail in `tests/files/test_limits_of_formats.py`. Keeping every old version would cure it, at the price of a copy of the file for each merge.

**Found by** a tester of clients and connectors.
