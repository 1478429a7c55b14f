# On a submitter with an old disk, `status` gave an old save as the last

**Showed.** In the promise check (finding 30). Until a machine answered, `status` and the first `saved` event gave the save that the old directory knew, though a later one had been announced.

**Cause.** Both took the directory for current. It cannot know that it is not, and it is also behind whenever machines have saved while no client listened.

**Fix.** Unless machines at work answer, or the job has finished, `status` says that the job may have got further, and its JSON has `may_be_behind`. A save that an earlier client left untold
is told only once a coordinator is at work, or before a failure or an end that depends on it.

**Cost.** One more line from `status` for a job that is stopped, paused or recovering.

**Test.** `test_status_says_when_it_cannot_know_the_last_save` in `tests/faults/test_memory.py`; `AnOldDirectoryAnnouncesNoSaveUntilItHasCaughtUp` in `tests/unit/simulator/memory_test.cpp`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
