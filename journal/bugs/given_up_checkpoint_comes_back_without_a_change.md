# A checkpoint that was given up came back

**Showed.** A second `--accept-older` resumed from it, and the change was silently made a hundred iterations late.

**Cause.** Workers tested only that the job knew the checkpoint's changes.

**Fix.** They also test that it has every change that the job made before it. If not, it counts as unreadable, so `--accept-older` takes the next best.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_a_checkpoint_that_was_given_up_does_not_come_back`.

**Found by** a search of 074b70fd.
