# A job in a reused path released a moved job's build

**Showed.** The moved job no longer held its build.

**Cause.** [The keeper's own hold](job_with_unpublished_outputs_loses_its_build.md) was first named after the directory's path.

**Fix.** It is named after a random id in the directory, and the directory's inode.

**Cost.** None.

**Test.** In `tests/launch`, test_one_machine.py: `test_a_job_in_its_old_place_does_not_release_its_build`.

**Found by** a check of a fix.
