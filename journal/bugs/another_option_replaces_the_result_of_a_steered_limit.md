# Another option replaced the result of a steered limit

**Found by.** A lead from a check of [a fix](upgrade_replaces_a_steered_result.md).

**Showed.** On one machine, `n` was changed in mid-run of `iterate k in 0..n { u += n }`, or a limit was set to 0 to end the job. With another option or build, the command then put another result in place of that one.

**Cause.** Any tunable in a loop's head was taken to give the same from the start.

**Fix.** Only a raise of a limit that does nothing but bound the last loop passes. That is the test by which a finished job goes on from its restart point, `is_raised_limit`.

**Cost.** The command is also refused after a harmless change of a tolerance, or a limit that was lowered in good time. It says what to do.

**Test.** `test_another_option_does_not_change_the_result_of_a_steered_limit` in `tests/launch/test_steered_histories.py`.
