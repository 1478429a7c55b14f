# A scalar in an HDF5 or NumPy file could not be read

**Showed.** `file["dt"] = 0.004` was refused for its shape (), whatever was declared.

**Cause.** Only NetCDF's readers made a scalar an array of one.

**Fix.** Where a file's shape is matched with a declaration, one element stands for a vector of one, in every format.

**Cost.** None.

**Test.** `test_one_element_is_a_vector_of_one` in `tests/files/test_unusual_forms.py`.

**Found by** a search of 16550526 by a tester.
