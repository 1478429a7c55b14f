# A disk that stalled for 10 s made a large delivery start again, for ever

**Showed.** The submitter's disk stalled for 15 s early in each attempt to take a file of 48 MB. The job never ended, and said nothing. So it was with a machine's disk and a file that it fetched.

**Cause.** The reader does not read while it writes, so the sockets filled. `TCP_USER_TIMEOUT` also breaks a connection whose window stays shut.

**Fix.** Each part of 4 MB is asked for (`kMore` in `node/delivery.cpp`), so nothing waits in the network. A longer timeout would only have moved the limit.

**Cost.** A round trip for each part, and the network rests while a part is written.

**Test.** `tests/files/test_deliveries.py`: `test_a_large_file_gets_past_a_disk_that_stalls_on_each_attempt`.

**Found by** a tester of the cluster's core.
