# Open: a few long loops are still one kernel, and are not saved

**Showed.** `for c in 0..chains { for k in 0..huge { ... } }`, without arrays, is saved only between chains if `chains` is a `param`, or if the nest is inside another loop. Nor is a private loop saved whose few trips each call a slow function of values. The answers are right.

**Cause.** [Only a nest's outermost loop is cut into strips](some_loops_offer_no_save.md). And a private loop is declined by its count of trips, whatever they call.
A third gap is in the clock: after some hundred quick trips, up to 256 slow ones can pass before the workers next confer.

**Not fixed.** Taking every outer trip as a step would slow a nest with a short inner loop many times over. The loop needs both versions, and a choice by its range when it runs. That was not tried, for lack of time. Writing `iterate` on a loop around the long one helps only between its trips, so split the long one in two, and mark the outer.

**Test.** `test_a_loop_inside_one_kernel_is_saved` in `tests/faults/test_saves_in_every_loop.py`, expected to fail.

**Found by** a check of a fix.
