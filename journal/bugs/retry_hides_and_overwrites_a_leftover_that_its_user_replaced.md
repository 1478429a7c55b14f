# A retry overwrote a file that its user had replaced

**Found by.** A check of [a fix](refused_retry_deletes_published_results.md), which had caused it.

**Showed.** `if not exists(p) { write x to p }` wrote over the file that the user had put there after the failure.

**Cause.** Searches overlooked a failed run's file by its path alone.

**Fix.** They do so only while it has the hash that the run left.

**Cost.** A retry hashes those files twice more.

**Test.** In `tests/launch/test_mending.py`: `test_it_does_find_a_file_that_its_user_has_replaced`.
