# A running total was erased on a day with an empty inbox

**Found by.** A check of a fix.

**Showed.** A program adds its inputs to `total.npy`, if that exists. Its inputs were cleared away, and the next run from the start did not find the total, and overwrote it with zeros.

**Cause.** `exists` [passes over a result if the inputs are the same](../own-results.md), and a missing input counted as unchanged, as it does for a job that will not read it again.

**Fix.** They are the same only if all are there.

**Cost.** None.

**Test.** `test_or_without_the_old_ones` in `tests/launch/test_own_results.py`.

The same loss came of a `glob` that is meant for the job's results. [Own results](../own-results.md#refuse-or-pass-over) has that rule, and `test_a_program_that_numbers_its_results_overwrites_none` is its test.
