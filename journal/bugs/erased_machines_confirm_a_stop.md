# Machines that the job had left confirmed its stop

**Showed.** With no keeper, the job moved to three new machines, which then froze. The first three came back erased, and `tessel stop` said that the job was stopped.

**Cause.** The client's muster was of the last epoch that it had heard of.

**Fix.** It also takes the muster from [the coordinator's note](shared_directory_misses_unheard_saves.md). **Open** if the machines do not share the job's directory: all within reach is then as if the job had died on the first machines.
The only other rule is never to confirm the stop of a job whose disks were erased, which was [tried and dropped](new_machines_confirm_a_stop.md).

**Cost.** None beyond the note.

**Test.** `test_nor_can_the_first_ones_if_the_job_has_left_them_unheard_and_they_are_erased` in `tests/faults/test_memory.py`. Its unshared case is expected to fail.
