# A slice made by `grow` or `shrink` was refused

**Showed.** `x[grow(i..i + 1, 2)]` and `x[shrink(i - 2..i + 3, half)]` were refused with `length-not-constant`, though both ran at 7604032. `x[Window at i]` never ran.

**Cause.** The fixes that keep ranges from crossing and wrapping put `min` and `max` into their bounds, which then no longer cancelled in the slice's length.

**Fix.** `distance` in `front/check/slices.cpp` sees through both, and a moved range has the length of the original.

**Cost.** None.

**Test.** `tests/language/subscripts/grown_and_moved_slices.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
