# A restored finished job printed its old result among later lines

**Showed.** Its limit had been raised after the backup. The status was 0.

**Cause.** The command repeated the end from the later checkpoint, and kept the old closing lines.

**Fix.** A finished job whose results stand only shows its log, and [a checkpoint of another history](restored_histories_splice_the_log.md) is refused.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_a_directory_does_not_go_on_from_the_checkpoint_of_another_history`.

**Found by** a search of 074b70fd.
