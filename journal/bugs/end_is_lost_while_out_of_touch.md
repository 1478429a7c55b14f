# The end was lost while the client was out of touch

**Showed.** The command ended with 75, without the program's error or the last lines.

**Cause.** The nodes left after 10 s, and their mark held nothing.

**Fix.** An end that no client has recorded is a pause. After a second the coordinator also leaves the outcome and the unlogged lines in
`last_word`, synced, and a client that is out of touch reports them unless it knows of a later epoch.

**Cost.** Idle machines for up to `--pause-limit`. If no directory is shared and that limit passes, the client can know nothing, and ends
with 75.

**Test.** `tests/faults/test_memory.py::test_a_client_that_was_out_of_touch_reads_how_the_job_ended`; `memory_test.cpp`.

**Found by** the independent review of 7604032.
