# A power cut on the submitter forgot announced saves

**Showed.** After a power cut the job resumed, unasked, some 300 iterations before a `saved` that it had announced.

**Cause.** Only the first save of an epoch was synced in `witness`, but every save was announced.

**Fix.** The client has one `Memory` (vote, last save, generation, ceiling), written through `protocol::Desk` to two pages of `witness` that
are overwritten in turn. Every event, vote and answer to the end waits in the `Diary` until that is synced. Saves that come during one sync
share the next.

The first version lost an event if the client died between the sync and the telling (seed 10005308). A new client now compares its memory
with the last save in `events.jsonl`, and tells the difference.

**Cost.** One small sync a save, on a thread of the keeper; workers never wait for it. `witness` has a new format, and `vote` is gone.

**Test.** `tests/faults/test_memory.py::test_no_save_is_announced_until_the_submitter_has_synced_it[hangs-all]`; the simulator's referee and
`tests/model/generations.pml`, each with the bug planted.

**Found by** the independent review of 7604032.
