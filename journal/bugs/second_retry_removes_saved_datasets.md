# A second retry removed saved datasets

**Found by.** A check of [a fix](refused_retry_deletes_published_results.md), which had caused it.

**Showed.** A retry saved, and failed on another input. The next retry lost a dataset from before that save, and ended with 75.

**Cause.** Saved writes that had been held back were published together with the unsaved ones, so the file that was kept lacked them.

**Fix.** They are published first.

**Cost.** One more merge.

**Test.** In `tests/launch/test_mending.py`: `test_a_second_retry_keeps_what_the_first_has_saved`.
