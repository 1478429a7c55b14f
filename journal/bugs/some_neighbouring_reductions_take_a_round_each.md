# Some neighbouring reductions still take a round each (open)

**Showed.** Three of any of these take three rounds or more. The results are right.

**Cause.**
- `top_k` by key: its steps have loops that are not evidently short, so they may not run before the check of the previous reduction's keys is known to have held.
- A reduction along a sparse array's dimensions that is traversed has an exchange of its own, as a product does. That is not counted as a round, and has no test.
- A test with `and` or `or` whose reductions list a sparse array's entries: `hoist_tests` moves nothing that writes an array.

**Fix.** None was tried, for want of time. The first and the last would move code past a guard.

**Test.** `test_all_neighbouring_reductions_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`, expected to fail.
