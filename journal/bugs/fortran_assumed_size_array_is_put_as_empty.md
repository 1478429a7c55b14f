# Fortran's `x(*)` was put as an empty array

**Showed.** `tessel_put(job, "t", x)` succeeded for a dummy `x(*)` or `a(lda, *)`, and the job computed on no elements, with status 0.

**Cause.** Such an array has the last extent -1, which the fix of [fortran_empty_array_is_refused](fortran_empty_array_is_refused.md) made 0.
In a `bind(c)` procedure gfortran 12 also takes -1 for its upper bound, so `x(0:*)` looked empty and `x(-4:*)` had four elements.

**Fix.** `tessel_put` and `tessel_get` have a subroutine for each rank, so the compiler refuses such an array.
Refusing a last extent of -1 at run time was tried first, and [refused empty expressions too](fortran_empty_expression_is_refused.md).

**Cost.** The module is written by the build, and is slower to compile. A caller's own `x(..)` needs a `select rank`.

**Test.** `tests/python/test_resident.py`: `test_fortran_is_refused_an_array_of_assumed_size`.

**Found by** a tester of the callers and file formats.
