# Reductions whose loops might not end still take a round each (open)

**Showed.** Three reductions whose steps can fail, and iterate to a tolerance, take three rounds. The results are right.

**Cause.** A step that might never end [waits until every earlier check is known to have held](harmless_value_after_an_error_hangs.md), and a key is such a check.

**Fix.** Fixed for [the library's reductions and for loops over a small array](reductions_with_loops_wait_for_each_others_checks.md), for [tests that list nonzeros](listed_reductions_in_a_test_take_a_round_each.md)
and [along a sparse array's dimensions](sparse_rows_take_an_exchange_each.md).
Euclid's algorithm, which first showed it with nine rounds in place of two, and loops over a number's digits are now proved to end (`ir::shrinks_to_zero`). That an integer falls is not enough: `b = a % b` alone can take 2^62 trips.

What is left are loops that really may not end, as Newton's method does not from a bad start. No proof can cover those.

| Option | Verdict |
|---|---|
| Run them without the wait | A job with an error would hang in place of reporting it, which is the worse bug |
| Give each loop a budget of trips, and run the sweep again with a larger one | Not built. `combine` may loop too, so a round would have to be undone as well as a sweep, and such a sweep could store nothing |

**Cost.** None.

**Test.** `test_reductions_that_iterate_to_a_tolerance_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`, expected to fail. The two tests before it show the proof, and `test_a_loop_that_only_seems_to_shrink_waits_for_an_assert` in `tests/compiler/test_guards.py` its limits.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
