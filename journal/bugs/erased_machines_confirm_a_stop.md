# Machines that the job had left confirmed its stop

**Showed.** With no keeper, the job moved to three new machines, which then froze. The first three came back erased, and `tessel stop` said that the job was stopped.

**Cause.** `Coordinator::confirms_stop` believed the machines of the client's muster even if they had no record. The muster is of the last epoch that the client has heard of.

**Fix.** Only voters confirm a stop, so an erased machine confirms nothing. The command says that the job is perhaps not stopped, and shuts all writers out.
The muster now decides only the exit status of `tessel stop`. If every known machine has answered, that is 0; if one is missing, it is 75.
No rule can give another status here than to a job that has simply died on those machines, since all within reach is the same.
So the status is 0 also if the job has moved, unheard and unnoted, to machines that are out of reach. The words are then still "perhaps not stopped", and those machines are shut out. It stays 0 because the usual case is a job that waits for `--accept-older`, whose stop is complete.

**Cost.** A job whose disks were erased is never said to be stopped. Unless it is paused already, its stop takes 15 s.

**Test.** `test_nor_can_the_first_ones_if_the_job_has_left_them_unheard_and_they_are_erased` in `tests/faults/test_memory.py`; the simulator's `deserted` schedules, with the bug planted.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
