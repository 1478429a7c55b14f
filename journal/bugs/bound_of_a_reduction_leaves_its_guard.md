# A reduction's bounds and parameters were computed without their guard

**Showed.** `[i in R] y = if z != 0 then sum[j in 0..40 div z](...) else 0` stopped on a division by zero, and with a call in place of the division it never ended.

**Cause.** They are scalars, which are computed before the sweep that has the guard.

**Fix.** `with_guarded_settings` in `lower/reductions.cpp` makes those that need a guard zeros where the reduction is not wanted. A parameter that a failing `identity` or `combine` reads is left as it is.

**Cost.** A round, if one may do harm and the guard differs by index.

**Test.** `tests/compiler/test_guards.py`, `test_nothing_leaves_its_guard`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
