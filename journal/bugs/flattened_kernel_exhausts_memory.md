# A flattened kernel exhausted memory

**Showed.** Sixteen functions of a number, each calling the next twice, made g++ take gigabytes.

**Cause.** Kernels are flattened, so g++ wrote out 65,536 calls. Functions that read arrays were copied as often by lowering.

**Fix.** A function into which more than 5,000 nodes would be inlined is `noinline`. After 100 copies in one call, functions that read arrays share theirs.

**Cost.** A loop that calls so large a function is not vectorised.

**Test.** `tests/compiler/test_bounds.py`.

**Found by** the independent review of 7604032.
