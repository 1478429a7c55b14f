# `--trap-nan` never ended on a band after a ratio

**Found by.** A check of [our fix](trap_nan_reads_a_block_outside_its_guard.md).

**Showed.** `B = if x[i] / (x[i] + x[j] + 0.25) > 0 and abs(i - j) < 2 then ...` visited all of 10^12 indices. No release had this.

**Cause.** We had guessed that intervals can bound any plain arithmetic. They cannot if a divisor's range holds 0, or the data an infinity.

**Fix.** The test is stored only if the indices alone keep it to a band. Otherwise those of its operands are tested that follow fewer indices.

**Cost.** A NaN that only the last operation makes, as in 0 / 0, joins that bug's open case.

**Test.** `test_more_vast_stores` in `tests/runtime/test_nan_traps.py`, in its case with `inf`.
