# Unheard saves were forgotten although the machines shared the job's directory

**Showed.** With the keeper killed, the machines saved on, and their disks were put back. The job resumed far behind without asking.

**Cause.** [The argument that this has no cure](unheard_save_is_forgotten.md) overlooked a disk: the job's directory, in which the coordinator wrote its pulse but not its saves.

**Fix.** While no client listens, the coordinator's node overwrites and syncs `unheard` with its last save and its muster. The next client and `tessel status` take that as they take a save that `status` has shown,
so the job pauses rather than go back. Only a client makes the file, so nothing appears in a copy or in a directory that is being removed.

**Cost.** One small sync for each save while no client listens, at most ten a second, on a thread of its own. The job does not wait for it, so the saves of the last moment may be missing there.

**Test.** `test_nor_is_one_that_the_machines_could_note_in_the_jobs_directory` in `tests/faults/test_memory.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
