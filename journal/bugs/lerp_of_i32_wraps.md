# `lerp` of two `i32`s wrapped

**Showed.** Halfway between the least and the greatest `i32`, as clipped samples are, `lerp` gave -2147483648.5.

**Cause.** It took their difference in 32 bits.

**Fix.** It takes it in 64 (`stdlib/math.tsl`).

**Cost.** With an `i32` for `t` too, the result is an `int`.

**Test.** `tests/language/scalars/lerp_of_extreme_samples.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
