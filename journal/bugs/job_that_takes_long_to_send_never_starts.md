# A job that took over 5 s to send never started

**Showed.** Over a narrow link, a healthy machine "stopped answering" before the first iteration. A job is up to some megabytes, and the coordinator sends it to 32 machines and the spares at once.

**Cause.** Heartbeats and pings wait behind a long message on the same connection, and its bytes were no sign of life.

**Fix.** While one frame keeps arriving, the receiver's `Mesh` gives both ends an `Underway` each second. It counts against silence, for a ping's answer, and at the coordinator against a stall.
Further down the tree the coordinator does not hear it, and there the limit for a stall doubles until the job gets through.

**Cost.** One more kind of message.

**Test.** `tests/faults/test_slowness.py`: `test_a_job_that_takes_long_to_send_gets_started`.

**Found by** a tester of the cluster's core.
