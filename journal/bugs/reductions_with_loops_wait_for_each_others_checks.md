# Reductions with loops in their steps waited for each other's checks

**Showed.** Three `top_k` by key took four rounds, three `quantile_of` eight, and three whole reductions of the user's own that sort by insertion three.

**Cause.** A loop that is not evidently short counts as one that may hang, and so runs only once all earlier checks are known to have held.

**Fix.** The scheduler and `settles_traps` trust the library's steps to end, as `hoist_tests` did. And a loop is evidently short if each trip subscripts a small array with a counter (`ir::runs_into_a_check`): it ends, or fails and stops.

**Cost.** None. [Other loops](some_neighbouring_reductions_take_a_round_each.md) still wait.

**Test.** `test_all_neighbouring_reductions_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`; the two loops in `test_nothing_outruns_an_error`, in `tests/compiler/test_guards.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
