# `bin_of` was wrong for subnormal widths

**Showed.** Every element went to an end bin.

**Cause.** The reciprocal of the width overflowed.

**Fix.** Such a width is scaled up first.

**Cost.** A multiplication for each element.

**Test.** `tests/library/test_reductions.py`: `test_bins_of_subnormal_width`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
