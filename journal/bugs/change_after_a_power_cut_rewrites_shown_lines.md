# A change after a power cut rewrites shown lines

**Found by.** The promise check, on seed 880805.

**Showed.** After a power cut of the job's disk, a changed tunable fell before lines that had been shown, and those came again with other values.

**Cause.** `job.frontier` is not synced before a line is shown.

**Not yet fixed.** Nothing was tried.

**Test.** None yet. It needs a disk whose power can be cut.
