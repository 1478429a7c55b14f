# A requeued baseline finished the next command's run

**Found by.** A check of [a fix](requeued_sweep_copies_the_later_values_result.md).

**Showed.** A script's first command set no tunable, and its second did. After a requeue the first gave the second's result, with status 0.

**Cause.** That fix asked whether the run had ever had the command's values, and this command has none.

**Fix.** Each command's note holds the first values of its run, and a repeated command compares those.

**Cost.** None.

**Test.** The case `by default` in `tests/launch/test_requeued_sweeps.py`.
