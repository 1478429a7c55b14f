# A changed digit in a vote went unseen

**Showed.** `status` named an older save than had been announced.

**Cause.** A fact is its file's name, which had no checksum.

**Fix.** It has one. In place of a damaged vote, `state.json` counts, and if that is gone too, the events.

**Cost.** The directory has format 2.

**Test.** In `tests/launch`, test_damaged_records.py: `test_a_changed_digit_in_a_vote_lowers_no_save`.

**Found by** a search of 074b70fd.
