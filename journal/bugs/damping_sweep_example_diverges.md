# The damping sweep diverged after converging

**Showed.** `examples/damping_sweep.tsl` gave models wrong by 1e7 after 300 steps. `examples/tomography.tsl` divided 0 by 0 under strong damping.

**Cause.** The textbook step length assumes an orthogonality that rounding noise lacks; and neither example stops.

**Fix.** The sweep takes the exact step along p, which cannot go uphill. The tomography takes no step once nothing is left.

**Cost.** One more sum in a round that the sweep had already.

**Test.** `tests/examples/test_examples.py` (300 steps), `tests/main_job/test_answers.py`: `test_a_pass_that_converges_exactly...`.

**Found by** the independent review of 7604032.
