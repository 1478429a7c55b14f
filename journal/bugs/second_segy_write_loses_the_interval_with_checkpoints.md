# A second write to a SEG-Y file lost the interval in a job with checkpoints

**Found by.** A search.

**Showed.** After a write with `dt=500` and one without, the file stated 500 on one machine, and 0 on several.

**Cause.** Headers came from the published file, which a job's earlier write may not have reached.

**Fix.** [As for NetCDF](stored_write_after_a_real_one_depends_on_timing.md): each write records what its headers say, and the next inherits that.

**Cost.** None.

**Test.** `test_later_writes_keep_the_headers_of_tessels_own_segy_files` in `tests/files/test_updates_in_place.py`.
