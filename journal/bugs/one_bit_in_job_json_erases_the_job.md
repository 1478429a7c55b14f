# One bit in `job.json` erased a job

**Showed.** The command cleared the directory of a saved job.

**Cause.** A missing key `checkpoints` read as false.

**Fix.** `job.json` has a checksum, and one that is damaged is refused.

**Cost.** It can no longer be edited by hand.

**Test.** In `tests/launch`, test_damaged_records.py: `test_a_change_or_a_description_is_refused`.

**Found by** a search of 074b70fd.
