# Two copies share their stores once the original is gone

**Showed.** After `cp -a job a; mv job b`, both are accepted. On one scratch, the second goes on from the first one's checkpoint, and so may take over its changes to tunables.

**Cause.** Each finds nothing at the path in its `job.json`, and passes for a move.

**Fix.** Open. A store notes the directory that last used it, so a node could call `require_no_original` with that.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_so_is_a_second_copy_once_the_first_has_taken_its_place`.

**Found by** a review of a fix.
