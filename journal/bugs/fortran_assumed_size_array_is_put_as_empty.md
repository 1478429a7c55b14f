# Fortran's `x(*)` was put as an empty array

**Showed.** `tessel_put(job, "t", x)` succeeded for a dummy `x(*)` or `a(lda, *)`, and the job computed on no elements, with status 0.

**Cause.** Such an array has the last extent -1, which the fix of [fortran_empty_array_is_refused](fortran_empty_array_is_refused.md) made 0.
In a `bind(c)` procedure gfortran 12 also takes -1 for its upper bound, so `x(0:*)` looked empty and `x(-4:*)` had four elements.

**Fix.** The module takes the extents before that procedure, and passes a last one of -1 on. The library refuses it, and says to pass `x(:n)`.

**Cost.** An empty array whose last bounds are two apart, as in `e(3:1)`, is refused too: gfortran 12 gives it the same `shape`, `size` and bounds.

**Test.** `tests/python/test_resident.py`: `test_fortran_is_refused_an_array_of_assumed_size`.

**Found by** a tester of the callers and file formats.
