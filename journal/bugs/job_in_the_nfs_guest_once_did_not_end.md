# A job in the NFS guest once did not end (never reproduced)

**Showed** once: a job without checkpoints had not ended after 20 minutes, at a load of 290. Four later runs ended rightly in 3 minutes.

**Cause.** Unknown. It may have been a hang or a starved guest. Finding 50 was fixed in between, but nothing shows that it was the cause.

**No fix and no test.** A new attempt points to a starved guest. At a load of 150, a job that takes about a minute took 10, twice, and ended rightly; over half of that passed before its workers had started.
At twice that load, 20 minutes need no hang. Nor did any come in 1,000 additions to one file, over 70 minutes of such guests.

**Found by** [the check of the promises](../checking-the-promises.md).
