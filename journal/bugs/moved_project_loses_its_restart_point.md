# A move destroyed a restart point

**Showed.** After its project was moved, a stopped job on one machine started from the beginning.

**Cause.** The point held one hash of terms with full paths, and only jobs with checkpoints followed a move.

**Fix.** A directory with a point goes through `settle`, as one with checkpoints does. The point's paths are translated when it is read.

**Cost.** None.

**Test.** In `tests/launch`, test_one_machine.py: `test_it_follows_its_project`.

**Found by** a search of 074b70fd.
