# Reductions along a sparse array's dimensions took an exchange each

**Showed.** The `max`, `norm` and `mean` of each column took three rounds.

**Cause.** A traversal waited for its own states. One that runs as a product was read at once, inside the branch that chose that version.

**Fix.** A traversal only sends its states off, and a `Deliver` waits for them, which the scheduler joins with its neighbours. `branch_rounds` cuts a product's branch between the start of its exchange and the wait.

**Cost.** The states of all of them are in memory at once. Each still has messages of its own, but they travel together. The plan has one more step for each.

**Test.** `test_all_neighbouring_reductions_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
