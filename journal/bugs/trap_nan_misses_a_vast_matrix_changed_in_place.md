# `--trap-nan` missed a vast matrix that was changed in place

**Found by.** A check of a fix.

**Showed.** `A = if A > 0 then A / sqrt(w[i]) else 0` ended with 0 and a NaN.

**Cause.** [Our fix](trap_nan_visits_every_index_of_a_banded_matrix.md) tested after the store, when `A > 0` is false at the new NaN.

**Fix.** The nonzeros of the matrix that is read are also tested before the store.

**Cost.** One more pass, with the option.

**Test.** `test_a_vast_band_is_tested_at_its_nonzeros` in `tests/runtime/test_nan_traps.py`.
