# The mean of `moments` was NaN at an infinity

**Showed.** It was NaN or infinite according to the element's place and the tiles.

**Cause.** An infinite pivot gives inf - inf.

**Fix.** It also keeps the plain total, which gives the mean when the other is not finite.

**Cost.** One more field in the state.

**Test.** `tests/library/test_reductions.py`: `test_an_infinity_anywhere_is_the_mean_of_moments`.

**Found by** the independent review of 7604032.
