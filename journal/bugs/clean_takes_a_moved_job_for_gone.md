# Open: `tessel clean` takes a job that was moved far away for gone

**Showed.** After `mv runs/job done/`, `tessel clean` removed both copies of the job's last save. The job then paused, and could only start again.

**Cause.** A store knows only where its job's directory was. From there a directory that was moved looks like one that was removed, and no call that a user may make finds a file by its inode.

**Fix.** In part: the search now also starts from the two folders above, where they are the user's own, and stops after 2,000 folders, since every machine makes it. That covers tidying within a project.
The full cure is to remove nothing unless the user names it or gives a flag. That was not chosen, because removing the stores of removed jobs is what the command is for.

**Cost.** The job's saved iterations. It says so, and needs `--accept-older`.

**Test.** `test_clean_keeps_the_store_of_a_job_that_was_moved` in `tests/launch/test_unattended.py`, expected to fail for a job that was moved far.

**Found by** an attack on the command.
