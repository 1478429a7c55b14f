# An `extern` library got the system's function or variable for its own

**Showed.** A tracer with a global `gamma` read the code of libm's function as its value, with status 0. One with a helper called `step`, `advance` or `deflate` called libc's or zlib's, and crashed. Linked into a program of its own, it was right.

**Cause.** The loader looks for every name in the program's libraries before it looks in one that `dlopen` loads.

**Fix.** `load_extern_library` then binds such names as linking with the library would, also in the libraries that it brings. `RTLD_DEEPBIND` was not used: it parts a library from the program's copies of `environ` and `std::cout`, and the sanitizers refuse it.

**Cost.** One look-up for each name, when the library is loaded. Its constructors still see the system's names. Names that start with `_`, and a library that brings its own `malloc`, are left as they were. A library that was linked with other mathematical functions than libm's now gets them.

**Test.** `tests/runtime/test_extern_libraries.py`: `test_a_librarys_names_are_its_own_although_the_system_has_them_too`, and the next.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
