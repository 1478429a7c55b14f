# A saved checkpoint was pruned for an unread archive

**Showed.** A plain resume preferred a later, damaged archived checkpoint, and deleted the saved one first.

**Cause.** Any later iteration in the archive won over the record, and `Begin` pruned all epochs but the origin's.

**Fix.** The archive wins only if it was written in the record's epoch or later and every node has been restarted, which shows old disks.
`Begin` prunes only earlier attempts from the same origin (`Record::first_attempt`); all else waits for the epoch's first save.

**Cost.** A start from the archive or from nothing needs room for the old copies until its first save, as a recovery always did.

**Test.** `tests/faults/test_archive.py::test_a_damaged_checkpoint_that_was_given_up_costs_no_later_save`; `memory_test.cpp`;
`generations.pml`.

**Found by** the independent review of 7604032.
