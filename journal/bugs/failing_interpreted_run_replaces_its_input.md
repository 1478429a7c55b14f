# An interpreted run that failed had already replaced its input

**Found by.** A lead from a search of 074b70fd.

**Showed.** A program updated `t.npy` and then failed. Running it again applied the update twice. The manual excused that.

**Cause.** The interpreter published every write at once.

**Fix.** It holds its writes to a file that it has read in a stage, reads them back from there, and publishes them at its end, as a job does.

**Cost.** A dataset that is added before the file's first reading still appears at once. A run that is killed leaves a hidden folder, which the next one removes.

**Test.** `tests/files/test_random_updates.py` demands that a refused run leaves every byte as it was.
