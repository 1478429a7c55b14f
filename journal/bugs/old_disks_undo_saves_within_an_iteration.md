# Old disks undid announced saves within one iteration

**Showed.** Scratch was put back to an earlier interim save of the same iteration. The job resumed from there unasked, before three `saved` events. The answer was right.

**Cause.** The client's memory of what is saved had only the iteration. We knew that when we built [interim saves](../interim-saves.md), and wrongly judged it too rare to matter. No release had this bug.

**Fix.** The memory holds a point, in the word that held the iteration.

**Cost.** One more sync by the client in each period.

**Test.** `tests/unit/simulator/interim_test.cpp`.

**Found by** a check of a fix.
