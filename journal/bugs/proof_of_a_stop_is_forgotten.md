# What the client learnt from `dismissal` was never written to `witness`

**Showed.** A job was stopped while no keeper lived, then started and stopped again before it began. Moved to other machines, it paused and asked
for `--accept-older`, although its last save was in the archive.

**Cause.** `Desk` added the dismissal's save and ceiling to the memory, and `Diary` took that for synced. The next coordinator overwrote the dismissal.

**Fix.** `Desk` writes the memory before it hands it over, if it has added anything.

**Cost.** One sync at such a start.

**Test.** `test_that_proof_outlasts_a_command_that_is_stopped_before_it_begins` in `tests/faults/test_memory.py`.

**Found by** an independent check of the promises.
