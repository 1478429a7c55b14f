# Shrinking a strided range by too much gave indices back

**Showed.** `shrink(0..10 by 4, int(inf))` was the whole range, and `grow(5..10 by int(inf), k)` was empty when `k` was 0.

**Cause.** The width times the stride wrapped, and so did the bound one stride beyond the last index.

**Fix.** A range that loses all its indices is made empty by counting them, and any other ends just after its last index.

**Cost.** None.

**Test.** `tests/compiler/test_reads.py`: `test_shrinking_a_strided_range_does_not_wrap`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
