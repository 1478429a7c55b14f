# Partly open: a running job started the program of a build that had been installed over its own

**Showed.** Another tarball was unpacked over a running job's. Its next HDF5 write ran the new program. That exited, and the machines were blamed. One that answered would have been used, also for new workers.

**Cause.** A bundle runs under the loader, so it can start itself again only by its launcher's path, and nothing compared versions.

**Fix.** The process for HDF5 says its version, and a fresh zygote is told its node's. If they differ, the error says so, and the job goes on once its build is put back.

**Cost.** Such a job cannot outlive an upgrade in place. That would need the program and all its libraries held open, and handed to every process. The manual says to install a new build beside the old.

**Test.** `test_a_job_starts_no_process_of_another_build` in `tests/launch/test_reruns.py`. `test_but_goes_on_with_its_own` is expected to fail.

**Found by** a tester of the operator's tools.
