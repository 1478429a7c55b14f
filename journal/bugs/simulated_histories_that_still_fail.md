# Simulated histories that still failed

**Found by.** The simulator of histories. The million seeds from 60,000,000 on gave two complaints, and those from 70,000,000 on gave five, with the attempt below. None has been tried on the real programs.

| Seed | Showed | Cause | Attempt |
|---|---|---|---|
| 60187000 | A `--set` is forgotten, with status 0 | The directory was restored, and a run was killed halfway through `recall_changes`. The next command found its value in force already. The second recall then put an older request after it | Counting only the changes that follow the last recalled one as later than the command clears the seed. It came too late to be checked |
| 60605996 | On one machine an earlier write replaces a file's final version, until the run has caught up | The user had removed the file before the job finished. A run from the start made it again, and was ended without a restart point. The next shields only what stood before the first | None |
| 70330539 | The same on many machines | The directory was restored, so its log lacks the file, and then every checkpoint was lost | None |
| 70366547 | A job runs from the start although its files held all its results | Restoring the outputs lost the staged writes that a leftover had held back, and the leftover was then taken back | Keeping a leftover that holds a like write [left another history's datasets in it](../one-history.md#the-simulator) |

**Fix.** [A job only moves forward](../only-forward.md) deleted the code behind the last three: runs from the start, and leftovers. For the first, `recall_changes` now writes a whole new list, which one fact makes the job's.

**Test.** `tests/faults/test_simulated_histories.py`. The simulator has fewer steps at which to draw a kill, so these seeds now tell other stories; the journal entry has the fresh seeds that were run instead.
