# A copy of a job on two disks deleted the original's checkpoint

**Showed.** A stopped job with two `--scratch` was copied, and the copy resumed. It read the original's second disk, and then removed the files there. A job that was moved instead was called damaged.

**Cause.** A copy's stripes on other disks are found by links with whole paths, and `prune` followed those.

**Fix.** `prune` removes files only in the stores that its node holds. A node that starts turns each link which leads out of those to its own disk, if that has the file.

**Cost.** Stripes on a disk that a later run leaves out of `--scratch` stay there. `verify` of a copy still reads the original's other disks until a node has run on it, and names them.

**Test.** `test_a_job_on_two_disks_is_carried_elsewhere` in `tests/launch/test_reruns.py`.

**Found by** a tester of the operator's tools.
