# SEG-Y wrote large samples as infinity

**Showed.** 1e300 became inf.

**Cause.** Rounding to `f32` was not tested.

**Fix.** A finite sample that would become infinite is refused.

**Cost.** That refusal.

**Test.** `tests/files/test_segy.py`: `test_a_sample_is_not_rounded_to_infinity`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
