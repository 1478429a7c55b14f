# The third daily run overwrote the second day's result

**Found by.** A check of a fix.

**Showed.** A program numbers its result by counting the earlier ones with `glob`. Its third run passed over the second result, and overwrote it.

**Cause.** A pattern counted as [meant for results](../own-results.md#refuse-or-pass-over) only if it had found nothing in the last run. On the second day it had found the first result.

**Fix.** A pattern stays so for all later runs of that program in the directory.

**Cost.** None.

**Test.** `test_a_program_that_numbers_its_results_overwrites_none` in `tests/launch/test_own_results.py`.
