# A job whose output directory was moved away ended with 75 after a stop

**Showed.** The user renamed a job's output directory, during a stop or before it, and resumed the job. It finished, named the earlier outputs, and ended with 75.

**Cause.** Since [a missing receipt is a sign of a backup](outputs_restored_during_a_stop_are_trusted.md), so was one that had left with its directory.

**Fix.** A directory that is gone altogether is no such sign. A keeper whose receipt has left makes another at the next save, which tells its age and covers no output.

**Cost.** One `lstat` for each receipt at each save. Unless the submitter has died or rebooted, a restore that leaves no output directory, or no receipt while the job runs, passes for a move.
A folder that is [made anew during the stop](folder_made_anew_is_taken_for_a_backup.md) still passes for a backup.

**Test.** `test_but_the_whole_output_directory_may_be_moved_away` in `tests/files/test_deliveries.py`, and the next.

**Found by** a tester of the fix of outputs restored during a stop.
