# A retry deleted the results of inputs that had been cleared away

**Found by.** A check of [a fix](refused_retry_deletes_published_results.md), which had caused it.

**Showed.** A user mended the bad file of a globbed folder, and removed those that were done. The retry deleted their results.

**Cause.** Whatever the job did not write again was taken for a bad input's.

**Fix.** If a search has lost a match, nothing is taken back, and the job names those files. And no file is destroyed: one that is not written again goes to `taken-back/` in the job's directory.

**Cost.** The files of a bad input that is removed from such a folder stay too. `taken-back/` takes room until its user removes it.

**Test.** In `tests/launch/test_mending.py`: `test_the_results_of_inputs_that_were_cleared_away_stay` and `test_what_is_taken_back_for_good_is_kept`.
