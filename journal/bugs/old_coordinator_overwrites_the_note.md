# The note of an unheard save could be undone, or never be written

**Showed.** A coordinator that had been frozen and replaced woke, and put iteration 25 over its successor's note of 123. And a coordinator noted nothing once its job had paused,
so the last seconds' saves were missing for good if the client had been cut off.

**Cause.** The note was overwritten by whoever had news, and only while workers computed.

**Fix.** A coordinator adds to the note what is later (`Unheard::include`), and does so also between epochs. The read and the write are not one step, and it may freeze
between them. So it first notes the save as `status` does, by an empty file in `shown/`, which no earlier one can undo.

**Cost.** One small read, one new file and three more syncs for each note, off the workers' path and only while no client listens.

**Test.** `test_nor_when_a_replaced_coordinator_wakes_and_leaves_its_own_note` and the next in `tests/faults/test_memory.py`; the simulator's `rewound` schedules and `tests/model/unheard.pml`, with the bugs planted.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
