# Keyed reductions over nonzeros took a round each

**Showed.** Three reductions over `[nonzero(observed) per station]` took three rounds.

**Cause.** Each version of such a reduction filled an array that was declared in its branch, so [its round could not leave](large_states_take_a_round_each.md).

**Fix.** `swap_instead_of_copying` has the versions fill their common result.

**Cost.** None.

**Test.** `test_keyed_reductions_over_nonzeros_share_a_round` in `tests/at_scale/test_ordinary_spellings.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
