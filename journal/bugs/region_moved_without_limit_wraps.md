# A region that was moved beyond the greatest `int` wrapped

**Showed.** `(0..10) at int(inf)` and `int(inf) of (0..10)` had negative indices, with no error. So had `(0..int(inf)) at 5`; `grow(5..int(inf), 1)` was empty; and two `by`s could wrap a stride.

**Cause.** Bounds and strides were added and multiplied as integers are.

**Fix.** The distance of `at` and `of`, and the width of `grow`, are checked against the room that the range has (`Room` in `front/check/regions.cpp`). A stride stops at the greatest `int`; such a range has at most one index.

**Cost.** A scalar check, unless the bounds and the distance are known at launch. A distance of exactly the greatest `int` is an error even for a range of negative indices.

**Test.** `tests/compiler/test_reads.py`: `test_a_region_beyond_the_greatest_int_is_an_error`, `test_a_region_may_reach_the_greatest_int`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
