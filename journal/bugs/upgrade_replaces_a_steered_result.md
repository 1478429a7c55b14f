# An upgrade replaced a steered result

**Found by.** A lead from a search.

**Showed.** A finished job on one machine had had a tunable changed in mid-run. With another build or option its command ran from the start with the last value throughout, and put that other result in place of the first.

**Cause.** Such a command begins another job, on the assumption that it computes the same.

**Fix.** It is refused if a change to anything but a loop's limit was made after the start, one of its outputs still stands, and the command has the same inputs, places and values.

**Cost.** None.

**Test.** `test_another_option_does_not_replace_a_result_that_came_of_steering` in `tests/launch/test_own_results.py`.
