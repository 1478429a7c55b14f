# A damaged record of a change tuned the job

**Showed.** One changed bit turned a gain of 3 into 7, with status 0.

**Cause.** Facts had no checksum.

**Fix.** Their names and their texts have one, and a damaged change is refused.

**Cost.** The directory has format 2.

**Test.** In `tests/launch`, test_damaged_records.py: `test_a_change_or_a_description_is_refused`.

**Found by** a search of 074b70fd.
