# An `extern fn` that its library lacks was taken from libm

**Showed.** A Fortran `y1` without `bind(c)`, or a C++ `gamma` without `extern "C"`, gave the Bessel function or the logarithm of gamma, with status 0.

**Cause.** `dlsym` also searches the libraries that a library needs.

**Fix.** `find_extern_function` in `base/running_externs.h` refuses a function of Tessel's own libraries, unless one of those was named.

**Cost.** To call libm, name `libm.so.6`.

**Test.** `tests/runtime/test_extern_libraries.py`: `test_a_function_that_the_library_lacks_is_not_taken_from_the_system`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
