# What h5py added was lost if it opened the file just as a job replaced it

**Showed.** A job wrote `r.h5` in a loop. A script added datasets with h5py, and tried again whenever the file was locked. Of additions that succeeded, between 1 and 14 in 100 were missing at the end, without a word.

**Cause.** The library opens a file and then locks it. Tessel let go of the old file's lock straight after the rename, so one that had opened that file got the lock, and wrote to a file without a name.

**Fix.** The old file stays locked until a read lease shows that nobody has it open for writing, for at most ten seconds (`outlast_writers` in `temporary.cpp`). The latecomer gets its usual error.
Where no lease can tell, as on a network file system or of another user's file, it stays locked for a tenth of a second. The script then lost none of 932, on one core and on two.

What remains: a program that stands still between its two calls for longer than that, or a job that is killed at that moment; and a program that makes the file, where there was none, just before the rename.
The library never looks at the name again, and the old file cannot be spoilt, since it may have readers and other names.

**Cost.** 2 ms for each write that replaces an HDF5 file, or 100 ms where no lease can tell.

**Closed by** [writing once](../write-once.md). The old file has a second, visible name from before the rename until no writer can have it.

**Test.** `test_if_it_stands_still_between_the_two_what_it_writes_has_a_visible_name` in `tests/files/test_replacing.py`.

**Found by** a tester of clients and connectors.
