# A job that reads its own files cannot repeat its end (open)

**Found by.** [A check of the promises](../checking-the-survivors.md), seed 9820012.

**Showed.** A finished job's output was removed. Its command named the file, with status 1, although its last save was kept and came before that write. No value is wrong.

**Cause.** The save rests on files that the job had written and may read back. Only a job with tunables keeps those when it finishes (`launch/kept_writes.h`).

**Fix.** **Not fixed.** Keeping them whenever the save is kept would do it, at the cost of their room.

**Test.** An expected failure in `tests/launch/test_only_forward.py`.
