# A caller's generic region after a grid was refused

**Showed.** `fn f<R>(x: [Grid, R] f64)` could not be called from outside.

**Cause.** The place of `R` was counted in items, not dimensions.

**Fix.** It is counted from an end that has only single dimensions in between.

**Cost.** A generic region with named regions on both sides still assumes that those before it have one dimension each; otherwise the call is refused.

**Test.** `tests/python/test_resident.py`: `test_a_generic_region_may_follow...`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
