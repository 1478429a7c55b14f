# Outputs of an earlier finish pass for the user's changes

**Found by.** The simulator of histories.

**Showed.** A finished job's limit was raised, and its output directory was then put back from a backup of that finish. It named the files that were gone, but ended with 0.

**Cause.** A finished job leaves no count among its outputs, so that backup looks like a directory that its user has emptied. Nor does a count give away outputs that are ahead of a restored directory.

**Not yet fixed.** A lasting count would be a hidden file among every job's results. The same command again finds the loss, and computes those files.

**Test.** An expected failure in `tests/launch/test_finished_jobs.py`.
