# `--trap-nan` hung on a guarded or masked diagonal

**Found by.** A check of a fix.

**Showed.** A vast diagonal never ended if its formula compared a computed float, or if it had a mask.

**Cause.** [The first fix](trap_nan_visits_every_index_of_a_banded_matrix.md) left out both.

**Fix.** They too are tested only at nonzeros.

**Cost.** As there.

**Test.** `test_a_vast_band_is_tested_at_its_nonzeros` and `test_so_is_one_under_a_mask` in `tests/runtime/test_nan_traps.py`.
