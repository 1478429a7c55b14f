# `grow` without a limit gave nothing

**Showed.** `intersect(R, grow(S, int(inf)))` was silently empty, and `shrink(S, int(inf))` could have indices.

**Cause.** The new bounds wrapped.

**Fix.** A width of 2^62 or more is an error for `grow`, and leaves nothing for `shrink`. [`at` and `of`](region_moved_without_limit_wraps.md) came later.

**Cost.** One check, where the width is not known at launch.

**Test.** `tests/compiler/test_reads.py`: `test_a_range_that_cannot_be_counted_is_an_error`, `test_shrinking_without_limit_leaves_nothing`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
