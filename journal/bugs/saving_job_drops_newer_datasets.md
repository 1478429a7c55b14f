# A job with checkpoints dropped datasets that others had added

**Showed** A dataset that another run added between two of the job's writes was gone.

**Cause** Each write built on the job's own last version, without a look at the file.

**Fix** Under the file's lock, `Originals::prepare` hashes the file and builds on it as it is. It goes back to a version only if a record beside the
file shows that nobody but the job's lost iterations has changed it since. The record also notes each change by others, so a later recovery cannot
drop it. If the job reads that file too, and lost writes and a stranger's are mixed in it, the job is refused.

**Cost** Rank 0 hashes the old and the new file and syncs the record at each write. After a stranger's change, a recovery gives the same values but
perhaps not the same layout. Always building on the file would be simpler, but would let a replay read what lost iterations wrote.

**Test** `tests/files/test_deliveries.py`, `test_datasets_that_others_add_are_kept_also_through_a_recovery`.

**Found by** the independent review of 7604032.
