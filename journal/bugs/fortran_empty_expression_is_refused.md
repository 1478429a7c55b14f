# An empty Fortran expression was taken for an array of assumed size

**Showed.** `call tessel_put(job, "x", pack(t, good))` stopped the caller if nothing was good. So did `[real(8) ::]`, `x(:0) * 2` and `x(2:0)`.

**Cause.** The module refused a last extent of -1, as `x(*)` has. But to an `x(..)`, gfortran 12 passes an empty temporary with the very descriptor of `x(0:*)`.

**Fix.** Each rank has a subroutine of its own (`fortran_module.cmake`), so `x(*)` does not compile, and nothing is guessed at run time.

**Cost.** The module takes 3.5 s to compile with `-O2`, not 0.3, and has ranks only up to 8. A caller's own `x(..)` needs a `select rank`.

**Test.** `tests/python/test_resident.py`: `test_fortran_may_pass_an_empty_expression_and_any_bounds`.

**Found by** a tester of the fix of [fortran_assumed_size_array_is_put_as_empty](fortran_assumed_size_array_is_put_as_empty.md).
