# An `extern fn` ended the interpreter with status 0

**Showed.** Fortran's `stop` ended `--interpret` with no message and no outputs.

**Cause.** The function ran in the command's own process, which nothing watched.

**Fix.** If a program has such functions, the interpreter (also for `check --laws`) runs in a child that notes which one it is in. An exit handler would have
missed `_exit`.

**Cost.** One fork.

**Test.** `test_the_interpreter_names_a_function_that_stops` in `tests/runtime/test_extern_libraries.py`.

**Found by** the independent review of 7604032.
