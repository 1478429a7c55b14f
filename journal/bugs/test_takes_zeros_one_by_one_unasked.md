# A test took a vast array's zeros one by one, though it had ruled that out

**Showed.** `max(A) > 5 and own(A)[0] > 0`, with a vast sparse `A`, a false first operand, and a reduction that uses `index` and has a large state, never ended. That came with
[the sharing of listed reductions' rounds](listed_reductions_in_a_test_take_a_round_each.md). With `in_order` of a few elements, or `top_k` over a strided line, it was so before too.

**Cause.** Such a reduction visits each zero of a gap. `hoist_tests` judged it by the version over all indices, which does not show that loop. And where it did look, it trusted the loop as one of the library's.

**Fix.** No version may have a loop that might not end, and a reduction that visits its gaps is not the library's. One with an `accumulate_run` has that loop only on a line that may have a stride.

**Cost.** Those keep their own rounds.

**Test.** `test_zeros_are_not_taken_one_by_one_unasked` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
