# Refused on purpose: a recovery does not use keys that were opened to a group

**Showed.** After `chmod -R g+rwX project`, a killed worker paused the job, with a message that names the keys and the `chmod` that closes them.

**Cause.** Each new worker reads the job's keys, and refuses those that others can read or write. Whoever has them can change the answer.

**Tried.** Workers trusted the directory as their node had, which opened it before the `chmod`. That was undone: it would also have had to drop the rule for the keys, and for checkpoints that others could have changed meanwhile.
The pause loses nothing, and the job goes on by itself once the directory is closed.

**Test.** `tests/launch/test_directory.py`: `test_a_recovery_waits_until_keys_that_were_opened_to_a_group_are_closed`.

**Found by** a tester of the operator's tools.
