# A write through a mapping between two small readings went unnoticed

**Showed** The job mixed old and new values of a large HDF5 file, and ended with 0.

**Cause** Between hashings only the stamp is compared, and Linux dates only the first write to a page since that was written back.

**Fix** An input is written back before it is hashed, so the next write to any page changes its date.

**Still open** for a file in memory (tmpfs), which is never written back, and for a mapping on another NFS client until that flushes it. Hashing all of the file at each small reading would mend
the first, but makes such jobs quadratic. The change is noticed once a quarter of the file's size has been read, and at any recovery.

**Cost** One `fdatasync` on each machine for each hashing.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_change_through_a_mapping_is_noticed_between_small_readings_of_a_large_file`; its case `/dev/shm` is expected to fail.
