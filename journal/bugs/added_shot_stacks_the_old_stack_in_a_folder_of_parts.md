# An added shot stacks the old stack, in a folder of parts

**Found by.** A check of a fix.

**Showed.** A job writes parts, gathers them with `glob`, and writes their stack in the same folder. With one more shot, its command on one machine summed the old stack too, with status 0. So does 0.2.0.

**Cause.** That pattern matched only results, so it counts as [meant for them all](../own-results.md#refuse-or-pass-over).

**Tried before.** Passing over them was built, and [overwrote numbered results](third_daily_run_overwrites_the_second_days_numbered_result.md). Refusing is left to try, where a pattern matches files that are written both before the look and after it.

**Fix.** Such a program is refused: [`glob` lists only inputs](../glob-lists-only-inputs.md).

**Test.** `tests/files/test_glob_lists_only_inputs.py`.
