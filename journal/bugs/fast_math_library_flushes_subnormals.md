# Loading a library flushed subnormals

**Showed.** A library linked with `-Ofast` turned the program's subnormal numbers into zeros.

**Cause.** Its constructor sets the processor's mode, and nothing set it back.

**Fix.** `load_extern_library`, which the workers and the interpreter both use, restores the whole floating-point environment.

**Cost.** Such a library now runs in the program's mode, and is slower on subnormals unless the program says `flush subnormals`.

**Test.** `test_a_library_linked_with_fast_math_flushes_nothing` in `tests/runtime/test_extern_libraries.py`.

**Found by** the independent review of 7604032.
