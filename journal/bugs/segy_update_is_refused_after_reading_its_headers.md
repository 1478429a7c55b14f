# A SEG-Y update was refused after its headers had been read

**Found by.** A review, and a check of a fix.

**Showed.** Reading `:headers` and writing the traces back was refused for lost columns.

**Cause.** The new guard took trace headers for records that the write replaces.

**Fix.** Only `.npy` and HDF5 report their fields.

**Cost.** None.

**Test.** `test_trace_headers_that_were_read_need_not_be_written_back` in `tests/files/test_partial_updates.py`.
