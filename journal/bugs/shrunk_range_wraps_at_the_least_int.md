# Shrinking a range that ends near the least `int` wraps (open)

**Showed.** `shrink(0..last + 1, 2)` has 2^63 - 3 indices if `last` is the `max` of nothing. It should have none.

**Cause.** For a range without a stride, `grown` in `front/check/region_builtins.cpp` moves the bounds as they were written, and that wraps.

**Fix.** None yet, for want of time to test one. The cure for strided ranges would hide the length of a slice such as `x[shrink(i - 2..i + 3, 1)]`, which would then be refused.
It could be used wherever the bounds have no term in common and come from data.

**Cost.** None.

**Test.** `tests/compiler/test_reads.py`: `test_shrinking_a_range_that_ends_at_the_least_int_leaves_nothing`, expected to fail.
