# Open: a full set of new machines confirms a stop

**Showed.** All of a job's machines were out of reach, and as many new ones had joined. `tessel stop` said that the job was stopped, though the old ones might run on.
They can write no output, and leave when they see the job's directory.

**Cause.** `Coordinator::confirms_stop` is content if no machine is missing, and cannot tell new machines from the old ones with erased disks.

**Fix.** None. Counting only voters works in the simulator, but then a job whose disks were erased can never be stopped with status 0, which
`test_lost_copies_are_given_up_only_when_the_user_says_so` requires. To tell the two apart, the client would have to remember the voters' machines.

**Cost.** None.

**Test.** `test_a_full_set_of_new_machines_cannot_confirm_a_stop` in `tests/faults/test_memory.py`, expected to fail.
