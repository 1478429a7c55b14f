# A full temporary folder was called a bug

**Found by.** A search of 074b70fd.

**Showed.** If TMPDIR filled while kernels were compiled, the run ended with 70, and named no cause.

**Cause.** `g++` exits with 1 for a full disk, a lack of memory and a killed `cc1plus`, as it does for bad code.

**Fix.** A report that names such trouble gives status 75, with that line. The compiler runs in the C locale, so that its words are known.

**Cost.** None.

**Test.** `test_a_compiler_that_lacks_room_is_no_bug_in_tessel` in `tests/compiler/test_toolchains.py`.
