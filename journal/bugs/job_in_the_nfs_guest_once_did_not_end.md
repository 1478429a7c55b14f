# A job in the NFS guest once did not end (never reproduced)

**Showed** once: a job without checkpoints had not ended after 20 minutes, at a load of 290. Four later runs ended rightly in 3 minutes.

**Cause.** Unknown. It may have been a hang or a starved guest. Finding 50 was fixed in between, but nothing shows that it was the cause.

**No fix and no test.** It has never been reproduced, and no new attempt was made for this entry.

**Found by** [the check of the promises](../checking-the-promises.md).
