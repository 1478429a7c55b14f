# An exchange that flowed for over 15 s was taken for a dead network

**Showed.** Two machines swapped 10 MB over slow links. After 15 s "all workers waited for one another". Without checkpoints the job could never finish; with them it restarted after every save.

**Cause.** A worker counted as waiting from the start of its wait, although its bytes were moving.

**Fix.** `Endpoint::wait_asleep` counts from the last time that any moved.

**Cost.** A link that only trickles now makes the job slow, where it used to end the epoch.

**Test.** `tests/faults/test_slowness.py`: `test_a_long_exchange_is_no_dead_network`.

**Found by** a tester of the cluster's core.
