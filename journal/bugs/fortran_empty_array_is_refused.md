# An empty Fortran array was refused if its bounds were far apart

**Showed.** After `allocate(e(5:2))`, `tessel_put(job, "x", e)` failed with status 1. After `allocate(e(1:0))` it succeeded.

**Cause.** In the module's `bind(c)` procedures, gfortran 12 gives such an array a negative `shape`, which the library refuses.

**Fix.** `array_at` takes `max(extents, 0)`.

**Cost.** None.

**Test.** `tests/python/test_resident.py`: `test_fortran_may_pass_an_empty_array_whatever_its_bounds`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
