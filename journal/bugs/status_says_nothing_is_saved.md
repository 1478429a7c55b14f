# `status` said that nothing was saved

**Showed.** Without a coordinator it said "at iteration 0; no iteration is saved".

**Cause.** It preferred any node's answer to the job's directory.

**Fix.** `status` takes the later of the coordinator's save and the client's synced memory, by generation first.

**Cost.** None.

**Test.** `tests/faults/test_memory.py::test_status_never_says_less_than_was_announced`.

**Found by** the independent review of 7604032.
