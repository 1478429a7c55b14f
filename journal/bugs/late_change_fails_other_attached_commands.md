# A late change failed other attached commands

**Found by.** A check of the promises, in 1 of 300 runs.

**Showed.** Three of four attached commands ended with 75 and "not all its lines are in" the log, when a fifth changed a tunable as the job finished. The results were right.

**Cause.** The next run cut and extended the very file that they had yet to read. Only a command that had itself been attached waited for them, and gave up after a minute.

**Fix.** If there are viewers, the next run gets a copy of the file, and nobody waits. The event of the end says how many changes had been made, so a late reader does not go by a later run's facts.

**Cost.** A second copy of the log, `printed.earlier`.

**Test.** The first two in `tests/launch/test_sleepers.py`.
