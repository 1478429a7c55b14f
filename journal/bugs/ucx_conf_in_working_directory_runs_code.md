# A stranger's `ucx.conf` ran code

**Showed.** Any `tessel` command obeyed a `ucx.conf` in the working directory.

**Cause.** UCX was linked, so its constructor ran before `main`.

**Fix.** `transport/ucx` loads it only for `TESSEL_RDMA`, and loads and starts it with the root as the working directory.

**Cost.** None; every command starts a little sooner.

**Test.** `test_no_settings_of_ucx_are_taken_from_the_working_directory` in `tests/launch/test_security.py`.

**Found by** the independent review of 7604032.
