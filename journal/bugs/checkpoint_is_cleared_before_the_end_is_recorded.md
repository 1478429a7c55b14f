# The checkpoint was cleared before the end was recorded

**Showed.** With a full job directory, the last lines and every checkpoint were lost.

**Cause.** `EndHeard` went out first, and let the nodes clear their scratch.

**Fix.** The client syncs its memory, the log, the summary and the state (`LedgerWriter::record_end`) before it answers. It tries each
second until `--pause-limit` or a stop, and then answers that it has not recorded the end, so the nodes keep their stores.

**Cost.** About five syncs and a round trip at the end of a job with checkpoints.

**Test.** `tests/faults/test_memory.py::test_the_nodes_stay_until_the_end_is_recorded`; the referee's `dismissed`, with the bug planted.

**Found by** the independent review of 7604032.
