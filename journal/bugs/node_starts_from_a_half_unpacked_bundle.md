# A node started from a half-unpacked bundle

**Found by.** CI.

**Showed.** Under load, `test_a_job_outlives_an_upgrade_in_place` ended with 75: its nodes found the program's file too short.

**Cause.** The keeper chose the installed path, which was replaced before the nodes had loaded it.

**Fix.** Nodes on the submitter's machine start from the bundle's kept copy.

**Cost.** A node on another machine that starts during an upgrade can still fail so. The same command then goes on.

**Test.** That test, in `tests/install/test_tarball.py`. It failed once, and not in six more runs without the fix.
