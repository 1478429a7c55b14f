# `max_abs` missed the most negative integer

**Showed.** Of [-2147483648, 5] it gave 5.

**Cause.** `abs` wrapped before the conversion.

**Fix.** It widens first, and takes `abs` again of the float.

**Cost.** None.

**Test.** `tests/library/test_reductions.py`: `test_the_most_negative_integers_have_a_size`.

**Found by** the independent review of 7604032.
