# `--trap-nan` missed `inf + -inf` across members

**Found by.** A search, as a lead.

**Showed.** An `each` left a NaN in a total, and the run ended with 0.

**Cause.** Only each member's contribution was tested, since a member may not read a total.

**Fix.** The totals' NaNs are counted before the loop and after it. Testing them only afterwards would stop at gaps that were there on purpose.

**Cost.** Two passes over the totals, with the option. The message names the loop, and no index.

**Test.** `test_totals_and_the_library_pass_a_gap_on` in `tests/runtime/test_nan_traps.py`.
