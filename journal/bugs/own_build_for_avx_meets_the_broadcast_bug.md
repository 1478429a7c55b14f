# Tessel itself could be miscompiled if it was built with `-march`

**Showed.** With `CXXFLAGS=-march=skylake-avx512`, as cluster package managers set, g++ 12.2 copies {1, 1, 1, 1, 1, 1, 0, 0} as eight ones. No wrong result of Tessel was looked for.

**Cause.** [GCC's bug 108599](gcc_broadcasts_a_constant_that_ends_in_zeros.md), whose cure only the kernels had.

**Fix.** CMake adds the same flag if the compiler is 12.1 or 12.2 and the user's flags turn AVX on. The usual build is not affected: in the three files that have AVX versions of a function, GCC's dumps show no constant of 32 or 64 bytes that is moved as one integer.

**Cost.** None in the usual build.

**Test.** `tests/compiler/test_miscompilation.py`: `test_tessel_itself_may_be_built_for_a_processor_with_wide_vectors`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
