# A job over ssh could not resume after an upgrade

**Found by.** A search of 16550526.

**Showed.** No host started, although each had kept the job's build.

**Cause.** They were given the path of the submitter's kept copy, and had other homes.

**Fix.** A host that lacks that path uses its own kept copy.

**Cost.** A job that 0.2.0 began is launched by 0.2.0, and still has the bug. Put that release back at its path to resume it.

**Test.** `test_hosts_with_homes_of_their_own_use_the_build_that_they_kept` in `tests/launch/test_copies_and_stores.py`.
