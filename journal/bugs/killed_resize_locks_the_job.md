# A command that was killed while it tried to resize locked every command out

**Showed.** The machines were silent, a command with `-n 4 --allow-resize` waited for new ones, and it was killed. The machines woke, on 2 processes. Now `-n 2` was refused by `job.json`, and `-n 4` by the coordinator.

**Cause.** The command writes its settings in `job.json` first, and only its keeper puts the old ones back.

**Fix.** A coordinator's status has the hash of its terms. A command that has those very terms attaches, and mends `job.json`.

**Cost.** A field in `Status`.

**Test.** `test_a_command_that_was_killed_while_it_tried_to_resize_locks_nobody_out` in `tests/launch/test_terms.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
