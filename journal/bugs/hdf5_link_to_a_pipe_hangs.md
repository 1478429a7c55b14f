# An HDF5 link to a pipe hung the job

**Showed.** The job waited for ever, using no processor.

**Cause.** Only the first file was tested; the library opened the others itself.

**Fix.** The gate finds a file without opening it, and admits only regular ones, at any depth.

**Cost.** None.

**Test.** `tests/files/test_hdf5_links.py`: `test_values_are_found_at_any_depth_or_missed`.

**Found by** the independent review of 7604032.
