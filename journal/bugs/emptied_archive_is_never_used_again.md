# An archive that was emptied during a run was never written again

**Showed.** After `rm -r archive/*`, every later copy failed with "some machine does not see" it, also that of the stop. The next allocation had nothing to resume from.

**Cause.** Only the submitter makes the job's folder there, as the proof of sharing, and it did so only at the start and in a pause.

**Fix.** The keeper makes it again within two seconds.

**Cost.** A look at the folder every two seconds, on a thread of its own. While no keeper lives nobody makes it, and a stop says to keep the machines.

**Test.** `test_an_archive_that_was_emptied_to_make_room_is_used_again` in `tests/faults/test_archive.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
