# A test failed when a descriptor closed

**Showed.** One of three runs of `tests/launch/test_jobs.py` failed under load.

**Cause.** `open_files` listed a process's descriptors, and raised if one was closed before its link was read.

**Fix.** Such a descriptor is left out.

**Cost.** None.

**Test.** The tests that use it.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
