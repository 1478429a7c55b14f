# `--trap-nan` stopped at `is_nan(median(e))`

**Found by.** A search, as a lead.

**Showed.** A program that asks whether a library function gave a NaN was stopped, although `is_nan(sum(e))` passes. No release had this.

**Cause.** [Our fix](trap_nan_misses_a_stack_in_each_and_an_externs_row.md) tested the result straight after the call, apart from its formula.

**Fix.** A result without a name counts as a computed part of the formula that it stands in.

**Cost.** None.

**Test.** `test_a_gap_that_is_asked_about_or_left_alone_passes` in `tests/runtime/test_nan_traps.py`.
