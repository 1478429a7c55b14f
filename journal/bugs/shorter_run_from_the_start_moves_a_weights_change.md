# A shorter run from the start moves a weight's change for good (open)

**Found by.** A lead from a check of a fix.

**Showed.** A weight was changed at iteration 30. A limit that a `break` tests was lowered to 5, and set back. The job then gave 355 for 130, with the weight changed at iteration 5.

**Cause.** A run that ends before a change makes it at its end, and records that as its place.

**Fix.** Not built.

**Test.** Expected to fail: `test_a_shorter_run_does_not_move_a_weights_change_for_good` in `tests/launch/test_steered_histories.py`.
