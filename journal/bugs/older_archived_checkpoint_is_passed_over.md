# An older archived checkpoint was passed over

**Showed.** With the latest archived checkpoint damaged, consent began from 0, and the intact one before it was then deleted.

**Cause.** Only the latest was known, by its files' names.

**Fix.** `JobTerms::archived` lists all whole ones, and `choose` takes the latest that has not proved damaged. The consent covers each
attempt. `Archive::add` also keeps the checkpoint that the job last wrote or began from.

**Cost.** The archive may hold three checkpoints while a damaged one is the furthest.

**Test.** `tests/faults/test_archive.py::test_a_damaged_checkpoint_gives_way_to_the_one_before`; `memory_test.cpp`.

**Found by** the independent review of 7604032.
