# A count stayed among the outputs

**Showed.** That followed a kill and a move, or a power cut, on one machine.

**Cause.** [Counts](restored_output_directory_ends_with_zero.md) were removed only from the listed places. That list is not synced, and had the old paths.

**Fix.** The command's own places count too, and the list follows the move.

**Cost.** None.

**Test.** In `tests/launch`, test_one_machine.py: `test_a_run_that_was_killed_without_one_leaves_nothing_hidden_after_a_move`.

**Found by** a check of a fix.
