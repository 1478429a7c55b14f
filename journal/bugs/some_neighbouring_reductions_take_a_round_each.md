# Reductions whose loops might not end still take a round each (open)

**Showed.** Three reductions by key whose steps run Euclid's algorithm take nine rounds. The results are right.

**Cause.** A step that might never end [waits until every earlier check is known to have held](harmless_value_after_an_error_hangs.md), and a key is such a check.

**Fix.** Fixed for [the library's reductions and for loops over a small array](reductions_with_loops_wait_for_each_others_checks.md), for [tests that list nonzeros](listed_reductions_in_a_test_take_a_round_each.md)
and [along a sparse array's dimensions](sparse_rows_take_an_exchange_each.md). What is left are loops whose end cannot be seen from their form. Running those without the wait was considered and not built: a job with an error would then hang
in place of reporting it, which is the worse bug, unless a worker could be interrupted inside a kernel.

**Test.** `test_reductions_whose_loops_may_not_end_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`, expected to fail.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
