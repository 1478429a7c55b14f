# A mended input leaves files of the bad one

**Found by.** A search of 16550526.

**Showed.** A failed job resumed with a mended input and ended with 0. A file that only the bad data had caused stayed, unmentioned.

**Cause.** Unsaved writes could be taken back only in a job with tunables.

**Fix.** They are in every job with inputs, [once it has got past them](../one-history.md#the-files-of-a-failed-job). On one machine, a changed input that was read after the point is refused unless the job failed.
Taking them back at once [lost results](refused_retry_deletes_published_results.md). Leaving them for later made `if not exists(p) { write x to p }` lose its file, until searches overlooked them.

**Cost.** A link, or a copy, of each file that such a write replaces. On one machine that is also paid by a healthy job, once for each restart point after which it reads a new input. If there is no room, the files are only named.

**Test.** `test_files_stay_until_a_retry_gets_past_them` in `tests/launch/test_mending.py`.
