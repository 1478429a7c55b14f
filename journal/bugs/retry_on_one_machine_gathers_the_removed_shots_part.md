# A retry on one machine gathers the removed shot's part

**Found by.** A check of a fix.

**Showed.** A job writes a part for each shot, and then gathers them with `glob`. It failed at a bad shot, which its user removed. The retry gathered that shot's part too, and ended with 0. So does 0.2.0.

**Cause.** A pattern that is [meant for results](../own-results.md#refuse-or-pass-over) finds them once an input has gone, also if the run that wrote them never finished.

**Tried before.** Passing over such parts was built, and [lost the results of inputs that had only been cleared away](running_total_is_erased_on_a_day_with_an_empty_inbox.md). Doing so only after a failure, or refusing, is left to try.

**Fix.** Such a program is refused: [`glob` lists only inputs](../glob-lists-only-inputs.md).

**Test.** `tests/files/test_glob_lists_only_inputs.py`.
