# A requeued sweep copied a later value's result

**Found by.** A search of bee01f0a.

**Showed.** A script on one machine tried `gain=1` and `gain=1000` with one `--job` and one `--output`, and copied each result away. After a requeue the first command finished the second's run, with status 0.

**Cause.** A repeated command's values give way to later changes. But the directory held another run, which had never had that value. [An earlier fix](requeued_sweep_overwrites_an_earlier_result.md) had told the two apart only by `--output`.

**Fix.** The command is refused if the script has given other commands, and the unfinished run [has other first values than the command's had](requeued_baseline_finishes_the_next_commands_run.md). To run it from the start would destroy the restart point, and a script that is requeued often might never end.

**Cost.** Such a script needs a `--job` for each value in order to outlast a requeue.

**Test.** `tests/launch/test_requeued_sweeps.py`.
