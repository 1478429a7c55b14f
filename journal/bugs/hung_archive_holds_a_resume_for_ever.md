# A worker that hung as it loaded from the archive held the job for ever

**Showed.** The job stayed `starting`, said nothing, and outlasted `--pause-limit`.

**Cause.** Only writes to the archive had a limit. A worker that reads is neither idle nor frozen.

**Fix.** The worker counts its reads on the board. If none ends for 120 s, or for `--pause-limit` if that is less (but 15 s at least), its node reports
trouble. So it is tried again, then on a spare, and then the job pauses.

**Cost.** None.

**Test.** `test_workers_that_hang_as_they_load_from_the_archive_are_replaced` in `tests/faults/test_archive.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
