# A requeued script could still copy a later command's result

**Found by.** A check of [a fix](requeued_baseline_finishes_the_next_commands_run.md).

**Showed.** A script gives two commands for one `--job` and `--output`, and copies each result away. After a requeue the first gives the second's result, if the second raised a limit, or if both had finished and the first sets no tunable.

**Cause.** A repeated command goes on with the job as it now is. That is right for a script of stages, which looks just the same to Tessel.

**Fix.** Each command's note holds its order, and the values that were then in force. A repeated command is refused if a later one of its script brought other values, and it would end with those.
A command that joined the running job does not count as later, since its values were part of the first one's result. Nor does a change from outside the Slurm job. This replaces the rule about first values on one machine.

We had first rejected a refusal, since it ends a script of stages under `set -e`. But 0.2.0 dropped such a script's later settings after a requeue, and to keep each stage's outputs would be a new store.

**Cost.** A script of stages must skip those that have finished, or go on after the refusal. The refusal changes nothing in the job.

**Test.** `test_nor_does_it_if_the_later_one_raised_a_limit` in `tests/launch/test_requeued_sweeps.py`. `test_a_requeued_script_repeats_no_stage_and_drops_none` had required the wrong result, and now requires the refusal.
