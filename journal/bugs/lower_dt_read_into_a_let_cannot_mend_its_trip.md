# A lower `dt` could not mend a trip that had already read it

**Found by.** A check of a fix.

**Showed.** A slow shot read `dt` at its start, blew up, and failed. With a lower `dt` it failed again, for ever. Release 0.2.0 was mended, unless the trip had been split or was a member of a saved `each`.

**Cause.** A save inside the trip replaced the one at its start. The change then waited for an end that never came.

**Fix.** It has two parts.
- The clock makes no such save in a trip that uses a tunable (`passes/bar_splits.cpp`), but for the job's first.
- Splits and members must be saved all the same. So rank 0 says when a save lies inside the trip under way, and the fact `Trip` keeps that. A change then runs the failed job from the start, and falls where that trip began.

The job keeps its save if the error was about a file, if an input has changed, or if no iteration uses the tunable.

We weighed keeping the trip's first state in each later snapshot. That doubles the memory, and going back inside the workers would need files that the publisher has dropped. It was not built.

**Cost.** Mending such a trip computes those before it again.

**Test.** `test_also_if_the_trip_reads_it_only_at_its_start` in `tests/faults/test_saves_in_every_loop.py`, and the last three in `tests/launch/test_late_changes.py`.
