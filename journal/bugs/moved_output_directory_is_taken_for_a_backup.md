# A job whose output directory was moved away while it was stopped ended with 75

**Showed.** The user stopped a job, renamed its output directory, and resumed it. It finished, named the earlier outputs, and ended with 75.

**Cause.** Since [a missing receipt is a sign of a backup](outputs_restored_during_a_stop_are_trusted.md), so was one that had left with its directory.

**Fix.** A directory that is gone altogether is no such sign.

**Cost.** Unless the submitter has died or rebooted, a restore that leaves no output directory at all passes for a move. One that [has been made anew](folder_made_anew_is_taken_for_a_backup.md) still passes for a backup.

**Test.** `test_but_the_whole_output_directory_may_be_moved_away[stopped]` in `tests/files/test_deliveries.py`.

**Found by** a tester of the fix of outputs restored during a stop.
