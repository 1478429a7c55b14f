# Open: a few long loops are still one kernel, and are not saved

**Showed.** `for c in 0..chains { for k in 0..huge { ... } }`, without arrays, is saved only between chains if `chains` is a `param`, or if the nest is inside another loop. Nor is a private loop saved whose few trips each call a slow function of values. The answers are right.

**Cause.** [Only a nest's outermost loop is cut into strips](some_loops_offer_no_save.md). And a private loop is declined by its count of trips, whatever they call.
A third gap is in the clock: after some hundred quick trips, up to 256 slow ones can pass before the workers next confer.

**Fixed for nests.** A nest is now a coroutine, which can leave its kernel at the head of any long loop and go on from there (`lower/scalar_loops.cpp`). The locals that outlast such a loop go to the frame once for each strip.
That replaced two versions of each nest, chosen by its count of outer trips, which could serve neither a `while` nor a nest inside another loop. The private loop is still open.

**Test.** `test_a_loop_of_scalars_resumes_from_inside` in `tests/faults/test_saves_in_every_loop.py`. `test_a_loop_inside_one_kernel_is_saved` is expected to fail.

**Found by** a check of a fix.
