# A steered weight that a `break` tests lost its history

**Found by.** A check of a fix.

**Showed.** A weight was changed at iteration 30. A later change to a tolerance ran the finished job from the start, with the last weight throughout. No release had this.

**Cause.** [The slice](raised_inner_limit_read_into_a_let_adds_no_trips.md) counts such a weight as a limit, and all limits held from the start. We had seen that, and wrongly thought it harmless.

**Fix.** Only a limit that is being changed holds from the start, or one that a loop's head names.

**Cost.** None.

**Test.** `test_an_earlier_change_to_a_weight_that_a_break_tests_keeps_its_place` in `tests/launch/test_late_changes.py`.
