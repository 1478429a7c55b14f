# A write through a mapping between two small readings went unnoticed

**Showed.** The job mixed old and new values of a large HDF5 file, and ended with 0.

**Cause.** Between hashings only the stamp is compared. Linux dates only the first write to a page since that was written back, a file in memory (tmpfs) is never written back, and some file systems date a write only then.

**Fix.** An input is written back before it is hashed, and again before its stamp is compared after a reading. One in memory is hashed after every reading.
A change that another NFS client has not flushed is not in the file yet: the job reads the old values, and the flush changes the date.

**Cost.** One `fdatasync` on each machine for each hashing, and a `sync_file_range` for each reading. A job that saves, and reads many small parts of one large file in `/dev/shm`, hashes all of it each time [if it may have a writer](small_readings_from_memory_hash_the_whole_file.md); on a disk it does not.

**Test.** `tests/files/test_inputs_by_contents.py`, `test_a_change_through_a_mapping_is_noticed_between_small_readings_of_a_large_file`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
