# A requeued script can still copy a later command's result (open)

**Found by.** A check of [a fix](requeued_baseline_finishes_the_next_commands_run.md).

**Showed.** A script gives two commands for one `--job` and `--output`, and copies each result away. After a requeue the first gives the second's result, if the second raised a limit, or if both had finished and the first sets no tunable.

**Cause.** A repeated command goes on with the job as it now is. That is right for a script of stages, which looks just the same to Tessel.

**Not fixed.** A refusal would end every script of stages at its first requeue. The job would have to keep each stage's outputs.

**Test.** `test_nor_does_it_if_the_later_one_raised_a_limit` in `tests/launch/test_requeued_sweeps.py`, expected to fail.
