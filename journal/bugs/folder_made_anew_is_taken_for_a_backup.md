# Open: a folder of outputs that is made anew during a stop is taken for a backup

**Showed.** During a stop the user moved a folder of outputs away and made an empty one, or removed all its files with the hidden ones. The job finished, named the moved outputs, and ended with 75.

**Cause.** The receipt left with them, and a folder without one [looks like a backup](outputs_restored_during_a_stop_are_trusted.md) from before the first output.

**No fix is known.** Nothing on the disk tells the two apart, and to trust such a folder would let lost outputs pass with status 0, which is worse. [Other moves](moved_output_directory_is_taken_for_a_backup.md) are told apart.

**Test.** `test_but_the_whole_output_directory_may_be_moved_away[stopped, and made anew]` in `tests/files/test_deliveries.py` is expected to fail.

**Found by** a tester of the fix of outputs restored during a stop.
