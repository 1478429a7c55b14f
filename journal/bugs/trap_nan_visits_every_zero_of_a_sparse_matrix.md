# `--trap-nan` visited every zero of a sparse matrix

**Found by.** A check of a fix.

**Showed.** A reduction over a matrix of 10^12 elements, with a computed float in its mask, did not end under the option. No release had this.

**Cause.** The [new tests of masks and conditions](trap_nan_misses_a_nan_that_becomes_a_sample_number.md) do not read the matrix, so nothing let them skip its zeros.

**Fix.** Over a matrix of more than 2^36 elements, they look only at its nonzeros. Doing that always would miss NaNs at the zeros of a dense grid.

**Cost.** A second version of such tests to compile.

**Test.** `tests/runtime/test_nan_traps.py`.
