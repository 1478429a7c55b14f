# A running job started the program of a build that had been installed over its own

**Showed.** Another tarball was unpacked over a running job's. Its next HDF5 write ran the new program. That exited, and the machines were blamed. One that answered would have been used, also for new workers.

**Cause.** A bundle runs under the loader, so it can start itself again only by its launcher's path, and nothing compared versions.

**Fix.** First the process for HDF5 said its version, and a fresh zygote was told its node's, so that the error was clear. Now [the build is kept](../keeping-the-build.md), and a process whose installation has been replaced starts the copy.

**Test.** `test_a_job_outlives_an_upgrade_in_place` in `tests/install/test_tarball.py`, and `test_a_job_starts_no_process_of_another_build` in `tests/launch/test_reruns.py`.

**Found by** a tester of the operator's tools.
