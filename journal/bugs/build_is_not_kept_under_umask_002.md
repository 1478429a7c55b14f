# A build was not kept under umask 002

**Found by.** A search of 074b70fd.

**Showed.** Once the installation was gone, a lost machine ended the job.

**Cause.** The folders above `builds` were made as the umask allows, and then refused because the group could write to them.

**Fix.** Each missing folder on that path is made private.

**Cost.** None.

**Test.** `tests/launch/test_kept_builds.py`.
