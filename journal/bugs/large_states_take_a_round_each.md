# Reductions with large states took a round each

**Showed.** Four histograms of 2,000 bins took 400 rounds in 100 iterations, and four of 500 bins took 100.

**Cause.** Such a reduction stands in a branch that asks whether its states or its elements are fewer bytes. Its round stood inside too, and nothing is fused across a branch.

**Fix.** A `Round` or a `Deliver` now passes over the reductions that have not begun. So `passes/branch_rounds` can take the last round out of any branch, where the scheduler
joins it to its neighbours. No code leaves its guard. This also serves keyed reductions, look-ups that may be gathered, and the program's own `if`. `hoist_tests` takes such a choice as one reduction.

**Cost.** None. The reductions share a round, but each still makes its own pass.

**Test.** `test_large_histograms_share_a_round`, `test_the_way_that_a_reduction_runs_costs_no_round` and `test_keyed_reductions_with_large_states_share_a_round`
in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.
