# HDF5 array types and LZF were not read

**Showed.** Both were refused, with messages that did not say why.

**Cause.** An array type stayed in the element, and LZF is h5py's own filter.

**Fix.** An array type's extents join the shape. Tessel registers a decoder for LZF, and names any other filter that is missing.

**Cost.** None.

**Test.** `tests/files/test_hdf5.py`: `test_an_array_type_gives_more_dimensions`, `test_every_filter_that_h5py_offers`,
`test_a_missing_filter_is_named`.

**Found by** the independent review of 7604032.
