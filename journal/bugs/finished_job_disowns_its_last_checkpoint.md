# A finished job that had lost its output passed over its last checkpoint

**Showed.** Under `--machines`, with `--scratch` given only to the nodes, the same commands ran the job from the start, under a new name. Its checkpoint was whole on both machines.

**Cause.** `is_spent` took a command without `--scratch` to mean that nothing was left. It overlooked the nodes' own option, and the archive.

**Fix.** In those cases the machines are asked. If they have nothing, the job begins at iteration 0 as before.

**Cost.** If a machine or spare is missing, such a job now pauses although its default scratch was cleared, until that comes or the user adds `--accept-older`.

**Test.** `test_the_checkpoint_in_a_scratch_that_only_the_nodes_were_given_is_used` in `tests/launch/test_reruns.py`.

**Found by** a tester of the operator's tools.
