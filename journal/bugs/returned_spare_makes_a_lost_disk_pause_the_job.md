# A returned spare made a lost disk pause the job

**Found by.** The promise check, on seed 660003.

**Showed.** After a power cut and one erased disk, a job paused although all its machines were back, and one more. No release had this.

**Cause.** The digest of all who are present had to equal the last epoch's.

**Fix.** The first fix allowed one or two more machines. Now the record's voters are taken out of the digest, and the erased machines are sought among the rest, meeting in the middle.
That finds any mix of 20 erased and new machines, four of either kind among 300, and two among any number. Beyond that the job pauses until the new ones leave. A list of names would have no limit, but changes the stored format.

**Cost.** Some milliseconds a tick, while such a job waits with many unknown machines.

**Test.** `tests/launch/test_returning_spares.py`, `tests/unit/protocol/muster_test.cpp`.
