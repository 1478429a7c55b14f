# Two copies shared their stores once the original was gone

**Showed.** After `cp -a job a; mv job b`, both were accepted. On one scratch, the second went on from the first one's checkpoint, and so could take over its changes to tunables.

**Cause.** Each finds nothing at the path in its `job.json`, and passes for a move.

**Fix.** A store notes the directory that last used it. A node refuses to start while that is another copy of its own.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_so_is_a_second_copy_once_the_first_has_taken_its_place`.

**Found by** a review of a fix.
