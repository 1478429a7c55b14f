# Missing parts of an HDF5 dataset were read as fill

**Showed.** Short external storage, or a missing piece with a `%` in its path, below another virtual dataset, or under `HDF5_VDS_PREFIX`,
gave zeros or NaN.

**Cause.** Each was an exception to the test for missing sources.

**Fix.** `StoredDataset` finds each source as the library will, at any depth and for numbered and unlimited mappings, and tests that it
fills its place. The library's locks are turned off through its environment, since a source that it could not lock also passed for missing.

**Cost.** Newly refused: an unlimited virtual dataset whose sources differ in length, and external storage that was never written to its
end.

**Test.** `tests/files/test_hdf5_links.py`: `test_values_are_found_at_any_depth_or_missed`, `test_the_librarys_prefixes_are_obeyed`,
`test_unlimited_mappings`.

**Found by** the independent review of 7604032.
