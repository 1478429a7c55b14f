# A transposed array passed under a prefix of plain ranges

**Showed.** With `a` over `[X, Y]` and `b` over `[Y, X]`, `[1..n, 1..n] a = b` and `sum[0..n, 0..n](a * b)` read `b` untransposed, without a word, though `[X, Y] a = b` is refused.

**Cause.** An array's names were compared only with those of the indices, and these had none.

**Fix.** The arrays that one statement or reduction reads by position are also compared with each other (`require_in_order` in `front/check/implicit_index.cpp`).

**Cost.** Such statements are newly refused, with the subscripts to write.

**Test.** `tests/diagnostics/transposed_under_plain_ranges.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
