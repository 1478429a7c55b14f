# A save that only `tessel status` had told of was forgotten

**Showed.** With no keeper, `status` said that iteration 400 was saved. All disks were put back, and the job resumed before that without asking.

**Cause.** `status` asked the machines and told the user, but only a keeper remembered anything.

**Fix.** Before it tells of a save that the directory does not know, it syncs that in `shown/`. The next client hands it to the coordinator, which pauses rather than go back. It is kept apart from what clients have
witnessed: a first attempt mixed them, which hid a `resumed` event, and would have vouched for outputs that this disk never got.

**Cost.** Three small syncs for such a `status`. If the directory is full or only a node's copy, it still tells what the machines say.

**Test.** `test_a_save_that_only_status_has_told_of_is_not_forgotten` in `tests/faults/test_memory.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
