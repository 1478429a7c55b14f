# A block's `let` that was made only of indices could not be shifted

**Showed.** `[i in Line] { let t = i * i; ... t@1 }` was refused, but ran if `t` read an array.

**Cause.** Such a value is computed at each use, and has no array.

**Fix.** `check_shifted` stores it, under the mask of its declaration.

**Cost.** None for other programs.

**Test.** `tests/language/prefixes/shifted_value_of_indices.tsl` and `tests/language/errors/shifted_value_of_indices_is_masked_out.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
