# `--trap-nan` missed the totals of an `each` that is also nested

**Found by.** A check of [our fix](trap_nan_misses_infinities_of_two_members.md).

**Showed.** `inf + -inf` across members still passed, if the loop's function was also called inside another `each`.

**Cause.** Every loop that a member can reach was left out, since a member may not read its own totals.

**Fix.** Only the outer loop's totals are left out.

**Cost.** None.

**Test.** `test_totals_and_the_library_pass_a_gap_on` in `tests/runtime/test_nan_traps.py`.
