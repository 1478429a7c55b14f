# One old disk outvoted a machine that was only paused

**Showed.** The submitter was away, and the two machines did not share its directory. One came back with an old disk while the other was paused. The job resumed from iteration 99 with 433 saved.

**Cause.** Any attached client vouched for a restarted node, also one that could not know of the last save. We had taken this for part of [a bug that has no cure](unheard_save_is_forgotten.md).

**Fix.** A client whose directory the machines do not share vouches only when all the machines are back. At first we exempted one that had seen the job at work. But it cannot tell a dead job from a cut link, and a test showed the same loss. Our first version wanted all the voters, and so paused 2 of 36 runs of the promise check in which a machine came back with an empty disk. A job that was stopped needs no more than before.

**Cost.** Such a job pauses if most of its nodes were restarted, and a voter is gone for good. `--accept-older` then resumes it from the latest checkpoint within reach.

**Test.** `tests/faults/test_old_disk_alone.py`.

**Found by** a check of the argument that the other bug has no cure.
