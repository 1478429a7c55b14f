# `--trap-nan` visited every index of a banded matrix

**Found by.** A search of 16550526.

**Showed.** `B = if i == j then 1 / w[i] else 0` on a million rows never ended, and `if i == j then A + 0.1 else A` was refused for 8 TB.

**Cause.** The test before a store was a reduction over its whole region. Lowering finds the band in a store's `if`, but not in that reduction's input.

**Fix.** Above 2^36 indices the test follows the store, and looks only where the stored matrix has a NaN. Turning each `if` into a mask was not built: it would miss `A + (if i == j then 0.1 else 0)`.

**Cost.** In such a store, a NaN that only decides a condition is missed where both the matrix that is read and the result are zero.

**Test.** `test_a_vast_band_is_tested_at_its_nonzeros` in `tests/runtime/test_nan_traps.py`.
