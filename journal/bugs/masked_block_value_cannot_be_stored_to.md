# Under a mask, `t@1@1` and a store to `t@1` were refused

**Showed.** With `t` a block's `var` under a mask, `t@1@1`, `t@1 = 0` and `bump(t@1)` were refused as if `t` were no `var`. All ran at 7604032, and without a mask.

**Cause.** The test that the other index has a value was wrapped around the element, which was then no longer a place.

**Fix.** A second shift replaces that test, and for a store it becomes a statement (`as_target` in `front/check/arrays.cpp`).

**Cost.** A reduction before such a store.

**Test.** `tests/language/prefixes/shifted_value_is_shifted_again_and_changed.tsl`, and `tests/language/errors/store_to_a_value_that_is_masked_out.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
