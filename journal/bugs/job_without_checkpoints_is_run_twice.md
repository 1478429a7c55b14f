# A job without checkpoints was silently run again

**Showed.** It lost its keeper and its machines, and a file that it updates was updated twice; status 0.

**Cause.** A new keeper found no live job, and began one.

**Fix.** Once a command has followed a keeper, it may only attach to such a job, or learn that it has finished. Otherwise the status is 75.

**Cost.** None.

**Test.** In `tests/launch`, test_silence.py: `test_a_job_without_checkpoints_is_never_started_twice`.

**Found by** the independent review of 7604032.
