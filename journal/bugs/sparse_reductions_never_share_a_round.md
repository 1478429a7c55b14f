# Reductions over nonzeros never share a round

**Still open.** No fix has been tried yet.

**Showed.** Four whole reductions over a sparse array take four rounds.

**Cause.** A traversal waits for its result at once, inside a branch of its own.

**To try.** Let it only enqueue its state, and put one round after both branches.

**Test.** `test_reductions_over_nonzeros_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
