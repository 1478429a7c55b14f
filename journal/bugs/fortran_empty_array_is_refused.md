# Open: an empty Fortran array is refused if its bounds are far apart

**Showed.** After `allocate(e(5:2))`, `tessel_put(job, "x", e)` fails with status 1. After `allocate(e(1:0))` it succeeds.

**Cause.** In the module's `bind(c)` procedures, gfortran 12 gives such an array a negative `shape`, which the library refuses.

**Fix.** No fix was tried. `array_at` could take `max(extents, 0)`.

**Cost.** None.

**Test.** `tests/python/test_resident.py`: `test_fortran_may_pass_an_empty_array_whatever_its_bounds` is expected to fail.
