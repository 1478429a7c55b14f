# Open, and without a cure: a save that nobody was told of is forgotten when disks are put back

**Showed.** The submitter is away with the job's directory, the machines save iteration 400, and their disks are put back to iteration 87. The job resumes from 87. The answer is the same.

**Cause.** Take two histories. In the first, the job crashes at 87, and a minority of its machines never comes back. In the second it goes on to 400 unheard, that minority is out of reach, and the disks of the
rest are put back to 87. Every disk and process within reach is the same in both, so any rule does the same in both. In the first the job must resume: that is promise 3. So it resumes in the second.

**Fix.** None is possible while a job goes on without its submitter. What could tell the histories apart is used: a machine that has run throughout, a machine with a later record, the archive, the client's memory,
[the job's directory if the machines share it](shared_directory_misses_unheard_saves.md) (but for the last moment's saves),
and [what `status` has shown](save_shown_by_status_is_forgotten.md), both also by [a keeper that has run throughout](living_keeper_ignores_noted_saves.md). So no save that anybody was told of is lost. To wait for every machine after each restart would not help when all are put back, and would pause jobs that have lost one for good.

**An independent check** of this argument found it sound only if every disk that knew of the save is put back. Otherwise the job can pause in both histories, and [it now does](one_old_disk_outvotes_a_paused_machine.md).
It also found that a node which is stopped while no client listens printed the last save on its own standard error. Nothing records that message, so it now names no save.

**Why a restarted node's word counts at all.** After a power cut every node is restarted, and none has anybody to catch up from. So its promise counts only beside a witness that would expose an old disk, or when nobody is missing.
It gets the chosen record before it accepts anything. We also thought of telling a restored disk by its inodes, but a snapshot keeps those, and a sound move does not.

**Cost.** Iterations are repeated.

**Test.** `test_nor_is_one_that_nobody_was_told_of` in `tests/faults/test_memory.py`, expected to fail. It is the only excuse that the simulator's referee has besides consent, and does not cover what the directory has had time to note.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
