# A job can be saved after its error, and then has nothing to export

**Showed.** A loop of 600 trips divided by zero on trip 200. It ran to its end, and then reported that. `tessel export` gave the same error, and no variables.

**Cause.** A worker only notes a trap, and tells the others in the next round. A loop with no round, `print` or `write` never has one. Its checkpoints hold the trap, so no wrong value gets out, but they replace the good ones.

**Fix.** All workers take a snapshot at the same iteration, so they can settle their traps just before it. We had first thought that the coordinator would have to refuse the save, which changes the protocol.

**Cost.** One round at a save, and only if a statement that can fail has run since the last round.

**Test.** `tests/runtime/test_export_after_errors.py`.
