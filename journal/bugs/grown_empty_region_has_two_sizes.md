# A grown empty region had two sizes

**Showed.** `grow(shrink(0..4, 3), 1)` was empty where written, and `2..4` in a function.

**Cause.** The checker moved bounds that had crossed; a range at run time has only its first index and a count of 0.

**Fix.** Both take an empty range to lie at its first bound. The manual says so.

**Cost.** One `max` when a region is grown.

**Test.** `tests/language/regions/growing_an_empty_region.tsl`.

**Found by** the independent review of 7604032.
