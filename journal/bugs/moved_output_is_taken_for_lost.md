# An output that the user had moved was taken for lost after the submitter died

**Showed.** The user moved an early output off the submitter's own disk, and the keeper was killed, or the submitter rebooted. The job finished, and the command ended with 75 and named that output.

**Cause.** Since [an old disk could lose an output](old_submitter_disk_loses_an_output.md), all earlier outputs on the submitter's own disks were checked after such a break. A moved file looked like a lost one.

**Fix.** At each save the keeper notes, in `.tessel-JOB-receipt` beside the outputs, the iterations whose outputs it saw arrive (`launch/receipts.h`). A disk that is put back has an older receipt, or none,
so only what the receipt lacks is checked. Each keeper adds a run of its own, so a gap is never covered up. A copy of a receipt does not count, since a backup is not made at one moment.

**Cost.** One more hidden file while the job runs or is stopped, and a small write without a sync for each save. An output that the job wrote while no keeper was attached, or since the last save that one
saw, is still checked, as is [one in a folder without a receipt](receipt_vouches_for_a_replaced_folder.md), so moving it gives the message, which says that nothing is amiss then. The test of an old disk used to remove only the output, as a user would; it now puts the receipt back too.

**Test.** `test_also_if_the_keeper_is_then_killed` in `tests/files/test_deliveries.py`, and the next.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
