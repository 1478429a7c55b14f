# An extern function changed the program's arithmetic

**Showed.** After a function had set the rounding mode, or begun to flush subnormals, that thread's later results differed, with status 0.

**Cause.** The mode was put back only after loading a library.

**Fix.** Kernels and the interpreter make each call through `kernel::keeping_mode`.

**Cost.** One more call, and two readings of the control registers, for each call of an extern function. A library cannot keep a mode from one call to
the next.

**Test.** `test_a_mode_that_a_function_sets_ends_with_the_call` in `tests/runtime/test_extern_libraries.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
