# A returned spare made a lost disk pause the job

**Found by.** The promise check, on seed 660003.

**Showed.** After a power cut and one erased disk, a job paused although all its machines were back, and one more. No release had this.

**Cause.** The digest of all who are present had to equal the last epoch's.

**Fix.** It may also equal that without any one or two of them. With three more, the job still pauses until they leave, or for `--accept-older`.

**Cost.** None.

**Test.** `tests/launch/test_returning_spares.py`.
