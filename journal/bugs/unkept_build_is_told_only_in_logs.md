# That a build is not kept is told only in the nodes' logs

**Showed.** With a `~/.local` that the group could write to, a job on two machines ran and was stopped without a warning. After an upgrade its command was refused, and asked for a build of the old commit. Its checkpoint was whole, and could be exported.

**Cause.** `BuildHold` prints "this build is not kept" on its own process's standard error. On several machines that is the keeper's or a node's, which goes to `nodes/*.log`.

**Fix.** The keeper sends it to the command as a notice, and so does a node, by way of the coordinator.

**Test.** `test_the_command_says_that_its_build_is_not_kept` in `tests/launch/test_upgrades.py`, and the next. As an expected failure it had opened the folder of builds itself, which Tessel simply closes again, so it would have failed with the fix too.

**Found by** [a trial of other features](../trying-the-loops-and-gradients.md).
