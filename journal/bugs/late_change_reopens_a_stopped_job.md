# A late change reopens a job that was stopped (open)

**Found by.** [A check of the promises](../checking-the-survivors.md), seed 9200022, once in 488 runs.

**Showed.** `tessel stop` said "stopped", and six more steps were computed. No value was wrong.

**Cause.** A change and then a stop came just before the job's end, and the job finished. The command that had asked for the change found that it came too late, and so opened the job again.

**Fix.** **Not fixed.** That command should end with 75 if a stop was asked for since its request.

**Test.** None yet. It must hold the command between the job's end and its reopening.
