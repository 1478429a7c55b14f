# Frozen nodes made the command end with status 1

**Showed.** It said "give each its own --scratch".

**Cause.** A second node on each machine met the first one's lock, and called that a mistake.

**Fix.** That is status 75 for the node, and a notice for the job. If no new node is left, the command ends with 75 and leaves the job as it is.

**Cost.** Two nodes that really share a scratch also get 75.

**Test.** In `tests/launch`, test_silence.py: `test_frozen_nodes_are_no_mistake`.

**Found by** the independent review of 7604032.
