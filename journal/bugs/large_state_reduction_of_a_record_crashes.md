# A reduction with a large state crashed on a record

**Found by.** A check of a fix.

**Showed.** With the state `{ v: f64[200, 100], n: int }`, the worker died of SIGSEGV. The interpreter was right.

**Cause.** The faulting instruction was a `vmovapd`, with a general protection fault, and it went away without vectorising. So GCC 12 takes a temporary for aligned that is not. Which of its bugs that is was not found.

**Fix.** The assembler is told to emit unaligned moves. One without that option, before binutils 2.38, leaves the bug. The option is part of the kernel cache's key, or kernels from before the fix would still be used.

**Cost.** Not measured. Unaligned moves of aligned data should cost nothing.

**Test.** `test_a_large_temporary_need_not_be_aligned_for_vectors` in `tests/compiler/test_miscompilation.py`.
