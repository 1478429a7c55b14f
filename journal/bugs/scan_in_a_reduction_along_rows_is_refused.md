# A scan inside a reduction along rows was refused

**Showed.** `[Traces] peak = max[Time](scan sum[Time](x))` was refused with `outer-index`. So was a scan or a reduction by key inside a reduction whose mask follows the statement's index.

**Cause.** Their results are stored first, in an array that had only the dimensions of the reduction around them, and under its mask.

**Fix.** That array also has the dimensions further out that the scan uses (`with_outer_indices` in `front/check/reduction_uses.cpp`), and ignores such a mask.

**Cost.** The array takes as much memory as the scan's input.

**Test.** `tests/language/reductions/scans_and_keys_inside_reductions.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
