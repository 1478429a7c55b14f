# C and Fortran callers got changed numbers, and a refusal changed things

**Showed.** `tessel_get` gave 1e300 as an infinite `float`, and 2^53 + 1 as another `double`, with status 0. When it refused an integer it had overwritten the elements before. A refused `tessel_put_sparse` left its values under the indices of the matrix that was put before.

**Cause.** Only 32-bit integers were tested, and as they were stored. A matrix is put part by part.

**Fix.** All values are tested before the first is stored. A matrix that is refused is taken off the list.

**Cost.** A conversion makes two passes. Those two conversions are now refused; rounding to `float` is not.

**Test.** `tests/python/test_resident.py`: `test_what_c_is_refused_changes_nothing`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
