# A copy that a cleaner took was lost with its epoch

**Showed.** If scratch was emptied on both holders within a second of a worker's death or of the nodes' leaving, or at any time in a pause, the job could not resume.

**Cause.** A removed copy is written anew from its open file, and the files were closed when their epoch ended. That is just when they are needed.

**Fix.** The node keeps them open (`checkpoint/open_copies.h`) until it removes them on purpose. It mends them each second, before it tells a coordinator what it holds, before an epoch adopts them, and before it leaves.
After its epoch a copy is written anew only if its name is free, so a good one that the user puts in place of a damaged one stays. A full disk lets go of earlier epochs' files, since an open file keeps its room.

Mending once, at the epoch's end, would have been less code, but would have left a pause unguarded.

**Cost.** Two `stat` calls a second for each copy. A copy that no living node has used is still unguarded.

**Test.** `test_a_cleaner_that_strikes_as_a_worker_dies` and the two after it, in `tests/faults/test_disks.py`.

**Found by** listing the promises' exceptions (X31).
