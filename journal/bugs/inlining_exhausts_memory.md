# Inlining exhausted memory

**Showed.** Sixteen functions of an array, each calling the next twice, took gigabytes to compile.

**Cause.** Every call that does not recurse was inlined.

**Fix.** A function whose call would write out more than 500 bodies becomes a procedure, as recursive ones do.

**Cost.** Its statements are not fused with its callers'.

**Test.** `tests/compiler/test_bounds.py`.

**Found by** the independent review of 7604032.
