# Open: a few long loops are still one kernel, and are not saved

**Showed.** `for c in 0..chains { for k in 0..huge { ... } }`, without arrays, is saved only between chains if `chains` is a `param`, or if the nest is inside another loop. Nor is a private loop saved whose few trips each call a slow function of values. The answers are right.

**Cause.** [Only a nest's outermost loop is cut into strips](some_loops_offer_no_save.md). And a private loop is declined by its count of trips, whatever they call.
A third gap is in the clock: after some hundred quick trips, up to 256 slow ones can pass before the workers next confer.

**Fixed in part.** A `for` nest outside all other loops now has two versions. With at most 100,000 outer trips, each is a step, and its inner loops are cut into strips. With more, they cannot be long. That costs one more kernel, and the steps of those trips.
Inside another loop those steps would be paid in every iteration, and a `while` has no count to choose by. Those and the private loop are still open. Writing `iterate` on a loop around the long one helps only between its trips, so split the long one in two, and mark the outer.

**Test.** `test_a_loop_inside_one_kernel_is_saved` in `tests/faults/test_saves_in_every_loop.py`, expected to fail. `test_a_loop_of_scalars_resumes_from_inside` has the part that is fixed.

**Found by** a check of a fix.
