# Python missed a failure where SIGCHLD is ignored

**Showed.** A failed program's outputs so far were returned, and nothing was raised.

**Cause.** `subprocess` reports status 0 for a child that the system has reaped.

**Fix.** The command also writes its status to a file that the package names (`TESSEL_STATUS_FILE`). Without a 0 there, the call has failed. That serves `check`
and `explain` too, which have no `finished` event.

**Cost.** The package needs a command of its own version.

**Test.** `test_a_failure_is_raised_where_sigchld_is_ignored` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
