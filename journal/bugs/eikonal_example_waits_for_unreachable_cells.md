# `examples/eikonal.tsl` waited for cells that no wave reaches

**Showed.** With one velocity of 0, it made as many sweeps as the grid has cells.

**Cause.** It stopped only when every cell had a time.

**Fix.** It also stops when a sweep has reached no new cell.

**Cost.** None.

**Test.** `test_eikonal_ends_when_the_front_can_reach_no_more` in `tests/examples/test_examples.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
