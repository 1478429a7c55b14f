# A folder of outputs that was moved away and made anew is taken for a backup

**Showed.** The user moved a folder of outputs while the job ran, and the job made it anew. After a stop the job finished, named the moved outputs, and ended with 75.
So it did if all the files in the folder, with the hidden ones, were removed during a stop.

**Cause.** The receipt left with them, and a folder without one [looks like a backup](outputs_restored_during_a_stop_are_trusted.md) from before the first output.

**Tried, and undone.** A keeper started a new receipt when it found that its own had left. A restore while the job ran then ended with 0 and an output missing
(`test_a_restore_while_the_job_runs_is_noticed_after_a_stop`). To trust a folder without one would let lost outputs pass with status 0, which is worse.

**Closed by** [writing once](../write-once.md). A published file is the user's, so nothing has to tell a move from a loss.

**Test.** `test_but_the_whole_output_directory_may_be_moved_away` in `tests/files/test_deliveries.py`.

**Found by** a tester of the fix of outputs restored during a stop.
