# A job can be saved after its error, and then has nothing to export

**Showed.** A loop of 600 trips divided by zero on trip 200. It ran to its end, and then reported that. `tessel export` gave the same error, and no variables.

**Cause.** A worker only notes a trap, and tells the others in the next round. A loop with no round, `print` or `write` never has one. Its checkpoints hold the trap, so no wrong value gets out, but they replace the good ones.

**Not yet fixed.** A worker that has a trap could say so with its snapshot, and the coordinator would then end the job in place of committing that save. That changes the protocol.

**Test.** `test_the_last_save_before_it_can_be_exported` in `tests/runtime/test_export_after_errors.py`, which is expected to fail.
