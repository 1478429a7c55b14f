# After a power cut, a submitter with a new address could not find its job

**Showed.** In the promise check, with no shared directory. Every command ended with 75, or paused and advised `--accept-older`, while the job ran.

**Cause.** The machines knew only the submitter's old address, and its own notes of theirs, `addresses/heard.N`, came back empty.

**Fix.** Those are synced, on a thread of the keeper.

**Cost.** Two small syncs for each of eight nodes, and for each new coordinator.

**Test.** `test_the_addresses_by_which_the_next_command_finds_the_job_are_synced` in `tests/faults/test_memory.py`.

**Found by** an independent check of the promises.
