# Machines with an old record, or with none yet, confirmed a stop

**Showed.** A job had moved to other machines, which were frozen. `tessel stop` said "stopped" with status 0 when the first ones came back with old disks, and also when a first coordinator woke that had slept through the start.
After a stop that was not confirmed, a second `tessel stop` said that the job was not running.

**Cause.** The coordinator counted the voters of its own record, although its client knew of a later one. And `tessel stop` believed any coordinator's end, even one that had only given up in a pause.

**Fix.** Voters count only if their record is no older than what clients know. `tessel stop` holds each answer against the job's directory by `Memory::is_past`, as a keeper does.
What is left is the case of [a save that nobody was told of](unheard_save_is_forgotten.md): old disks, and nothing within reach that knows better.

**Cost.** Such a stop says that machines may still run. So does one whose `witness` cannot be read.

**Test.** `test_nor_can_they_with_the_disks_that_they_had_before_it_left_them` and the next in `tests/faults/test_memory.py`; the simulator's `deserted` schedules, with the bug planted.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
