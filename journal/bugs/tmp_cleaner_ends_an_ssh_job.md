# A cleaner of /tmp ended a job that ran over ssh

**Found by.** A search of 16550526.

**Showed.** All nodes left without a word when `/tmp` was emptied on hosts that do not share the job's directory.

**Cause.** Such a host gets a copy of the keys in a temporary folder. Its node took their removal for the user's removal of the job.

**Fix.** The copy is marked as borrowed, and its node puts it back within a second. Ignoring the loss would not do, since each new worker reads the keys.

**Cost.** None.

**Test.** `test_a_job_goes_on_when_a_cleaner_takes_its_hosts_keys` in `tests/launch/test_shared_hosts.py`.
