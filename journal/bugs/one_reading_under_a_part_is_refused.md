# Programs with one reading were refused under a plain range

**Showed.** `[k in 0..3] m = sum[i in Line where x[i] > k](x)` and `[1..4] y = scan sum[Line](x * count[Rays per station](true))` were called ambiguous. Both had run before [two](part_of_a_region_hides_the_second_reading.md) [fixes](keys_in_a_reduction_take_its_index.md).

**Cause.** A subscript in the mask made a bare input suspect. And an outer index counted as a rival for keys though a scan's index, or a namesake, had taken its place.

**Fix.** Only reads on the same side, of mask and inputs, make each other suspect; and an index that is replaced is no rival.

**Cost.** None.

**Test.** `tests/language/reductions/one_reading_under_a_part.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
