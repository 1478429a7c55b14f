# A full set of new machines confirmed a stop

**Showed.** All of a job's machines were out of reach, and as many new ones had joined. `tessel stop` said that the job was stopped, though the old ones might run on.

**Cause.** `Coordinator::confirms_stop` was content if no machine was missing, and could not tell new machines from the old ones with erased disks.

**Fix.** The client remembers a `Muster`: a digest of the names, hosts and scratch directories of the latest epoch that it has heard of. Without half of the voters, a stop is confirmed only by exactly those machines.
Counting only voters was tried first, but then a job whose disks were erased can never be stopped with status 0.

**Cost.** 12 bytes in each heartbeat and in `witness`. A stop with erased disks is unconfirmed if a machine is missing or added, or has another address.
That was still wrong for epochs that began while the client was away, so [erased machines now confirm nothing](erased_machines_confirm_a_stop.md).

**Test.** `test_a_full_set_of_new_machines_cannot_confirm_a_stop` in `tests/faults/test_memory.py`; the simulator's `forsaken` schedules, with the bug planted.
Seeds 15159830, 15563830 and 16000830 were false alarms of that schedule: the job had finished before anybody gave a stop.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
