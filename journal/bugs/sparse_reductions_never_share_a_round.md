# Reductions over nonzeros never shared a round

**Showed.** Four reductions over `[nonzero(observed)]` took four rounds if `observed` was sparse, and one if it was dense.

**Cause.** A traversal waited for its own result, and stood inside the branch that asks how its arrays are stored.

**Fix.** A traversal only enqueues its states, and a `Round` follows it as it does a sweep. That round then [leaves the branch](large_states_take_a_round_each.md).

**Cost.** None. A reduction *along dimensions* of a sparse array still has its own exchange with the results' owners, as a product does.

**Test.** `test_reductions_over_nonzeros_share_a_round` and `test_the_way_that_a_reduction_runs_costs_no_round` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** the independent review of 7604032.
