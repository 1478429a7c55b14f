# `random_int` was biased for huge n

**Showed.** For n = 6e18 the lower half came up 65% of the time.

**Cause.** It took a remainder of 63 bits.

**Fix.** Draws from the last, incomplete run are drawn again.

**Cost.** A comparison. A result changes with probability below n / 2^63.

**Test.** `tests/library/test_reductions.py`: `test_random_integers_are_uniform_up_to_the_largest`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
