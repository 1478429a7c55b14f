# A block's value, shifted under a mask, read a zero

**Showed.** `[i in Line where i != 2] { let t = a + 100; if i < 4 { b = t@1 } }` gave `b[1] = 0`, without a word.

**Cause.** A block's `let` or `var` lies in a hidden array, which `@` could read where the mask had kept anything from being stored.

**Fix.** Such a shift tests the mask at the index that it reads, and fails if that has no value (`unless_masked_out` in `front/check/arrays.cpp`).

**Cost.** That test. An index that has since left a loop by `break` counts as having no value. A first fix refused every such shift, and with it right programs that keep to the mask.

**Test.** `tests/language/prefixes/shifted_value_under_a_mask.tsl`, and `shifted_value_is_*.tsl` in `tests/language/errors`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
