# Shrinking a range that ends near the least `int` wrapped

**Showed.** `shrink(0..last + 1, 2)` had 2^63 - 3 indices if `last` was the `max` of nothing. It should have none.

**Cause.** For a range without a stride, the bounds were moved as they were written, and that wrapped.

**Fix.** A bound that is not evidently far from the ends of `int` stops there (`with_room_to_shrink` in `front/check/regions`). A slice looks past that for its length.
A first attempt spared windows such as `i - 2..i + 3` instead. Those still wrapped if a written bound had, and it made nested calls too complex.

**Cost.** A `min` or a `max` in bounds that come from data.

**Test.** `tests/compiler/test_reads.py`: `test_shrinking_a_range_that_ends_at_the_least_int_leaves_nothing` and `test_no_shrunk_range_wraps_at_either_end_of_int`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
