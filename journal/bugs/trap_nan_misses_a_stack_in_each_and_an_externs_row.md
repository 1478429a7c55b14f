# `--trap-nan` missed a stack in an `each`, and a row from C

**Found by.** A search of 16550526.

**Showed.** A run ended with 0 and a NaN in its result, if the NaN was added to a total in an `each`, came in an `extern` function's row, or passed through `median`.

**Cause.** A member's bare contribution and a library function's result were taken for copies. Of a row, only the arguments were tested.

**Fix.** A contribution is always tested. An assembled array, and a float that a library function returns, are tested once they are there.

**Cost.** One more pass over an assembled array, with the option.

**Test.** `test_totals_and_the_library_pass_a_gap_on` and `test_a_row_from_c_is_looked_at` in `tests/runtime/test_nan_traps.py`.
