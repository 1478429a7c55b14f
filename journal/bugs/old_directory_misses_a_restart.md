# A submitter whose disk was from before a run from the start paused for ever

**Showed.** In the promise check. A finished job was run from the start again, and the submitter then came back with an older disk. Every command said that no machine answers.

**Cause.** Ends that differ in the count of restarts exchange nothing else, and only nodes followed a higher one.

**Fix.** The keeper forgets the earlier run, takes the machines' count and exits, and the command starts another.

**Cost.** None.

**Test.** `test_a_submitter_whose_disk_is_from_before_a_run_from_the_start_catches_up` in `tests/files/test_deliveries.py`.

**Found by** an independent check of the promises.
