# A number written to a scalar NetCDF variable gave it a dimension

**Showed.** After `write misfit to "s.nc"`, the variable `misfit()` was `misfit(shot)`: NetCDF took any dimension of length 1 for it, or made one up.

**Cause.** A number is written as an array of one element, and a scalar has no list of dimensions that would have been kept.

**Fix.** One element that replaces a scalar variable is stored as a scalar. So that the job can read it back, such a variable is read as one element.

**Cost.** None.

**Test.** `tests/files/test_netcdf.py`: `test_a_scalar_variable_stays_one`.

**Found by** a tester of the callers and file formats.
