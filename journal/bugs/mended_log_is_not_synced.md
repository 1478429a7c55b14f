# The user's copy of the log was mended without a sync, or not at all

**Showed.** In the promise check. A finished job's `log` was made again, the command ended with 0, and a power cut left it empty. And an edit that kept its length stayed.

**Cause.** Only new lines led to a sync, and only the length was compared.

**Fix.** At the end of a job that saves, and when a finished one shows its log, all of `log` is compared, mended and synced.

**Cost.** The log is read once more at the end, and two syncs.

**Test.** `test_a_log_that_was_edited_to_the_same_length_is_mended_at_the_end` in `tests/launch/test_terms.py`, and `test_a_log_that_is_made_again_is_synced` in `tests/faults/test_memory.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
