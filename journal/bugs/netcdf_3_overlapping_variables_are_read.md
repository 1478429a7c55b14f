# NetCDF 3 overlapping variables are read

**Showed.** A scalar that SciPy had put inside the records was read as a sample.

**Cause.** The header's offsets were not compared.

**Fix.** The header, the fixed variables and the records' slices must follow each other.

**Cost.** None.

**Test.** `test_variables_that_overlap_are_refused` in `tests/files/test_netcdf_3.py`.

**Found by** a search of 074b70fd.
