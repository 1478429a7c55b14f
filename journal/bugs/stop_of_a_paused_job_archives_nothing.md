# The stop of a paused job archived nothing

**Showed.** One of three machines was lost, with no spare, and the job was then stopped. The next allocation had no checkpoint.

**Cause.** Only an epoch's leader archived, and a paused job has none.

**Fix.** After the halt, the coordinator asks every machine which shares of the last checkpoint it holds, and has each archived by one that can read it (`protocol/salvage.h`). The stop also proves that checkpoint to be the last, if the job lacked only machines to run on.

**Cost.** If a majority is out of reach, or has been restarted, the next allocation still needs `--accept-older`.

**Test.** `Stop.OfAPausedJobArchives` in `tests/unit/simulator/stop_test.cpp`.

**Found by** a search for new bugs.
