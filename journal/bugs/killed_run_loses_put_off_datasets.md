# A killed run on one machine lost the datasets that it had put off

**Showed.** After `kill -9`, an HDF5 file had the first of five snapshots. The next run in that directory removed the other four without a word. Release 0.1.0 had kept all five.

**Cause.** Adding to a large file is put off for up to ten minutes, and only the command knew which staged files were waiting, and for what.

| Option | Verdict |
|---|---|
| Merge each write at once | It copies the file each time, which is why [merges are put off](../write-once.md) |
| The next run merges them | It may come after the user has looked at the file, or may be reading that file itself |
| **A process that outlives the run merges them** | Chosen. It starts with the first write that is put off, so most runs have none |

**Fix.** The run leaves a note of each such write in its stage, and an heir (`files/heir.h`) in a session of its own publishes them when the run's end of a pipe closes. A run that starts meanwhile waits for the heir's lock
before its first write there, or the older datasets would replace its own. If the heir is killed too, as with a whole control group, the next run renames the stage to `unpublished-*` and says so.
If no note can be written or no heir started, the merge is not put off.

**Cost.** A small file for each dataset that waits. Staged files are not synced, so a power cut takes those that the kernel had not yet written.

**Test.** `test_a_run_on_one_machine_that_ends_early` and the four after it, in `tests/files/test_publishing.py`. The first used to expect the loss.

**Found by** comparing with the release.
