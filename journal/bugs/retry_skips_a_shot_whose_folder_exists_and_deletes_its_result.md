# A retry skipped a shot, and deleted its result

**Found by.** A check of [a fix](refused_retry_deletes_published_results.md), which had caused it.

**Showed.** With `if exists("shot{k}") { continue }`, a mended job skipped the shots of its failed run, took their files back, and ended with 0.

**Cause.** Searches overlooked the failed run's files, but not their folders.

**Fix.** A search keeps its first answer unless the user has changed that. Hiding folders was not built: an empty one may be the user's.

**Cost.** None.

**Test.** In `tests/launch/test_mending.py`: `test_a_retry_does_not_find_the_failed_runs_folders`.
