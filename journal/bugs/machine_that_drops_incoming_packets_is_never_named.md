# A machine that loses incoming packets is neither named nor replaced

**Showed.** One of 5 machines lost 20% of what was sent to it. The job fell from 90 iterations a second to 11-16 and stayed there, beside an idle spare. One that loses what it sends is replaced in 10 s.

**Cause.** `Gauges` counts a machine's own TCP timeouts. These rise at all its senders, so `Baseline::judge_loss` sees no outlier.

**Attempt.** All the kernel's counts for TCP were compared, in search of a gauge at the receiver. Two single it out, but do the same to a healthy machine whose tiles need most of the data,
behind equal ports of 1 Gbit/s. Counts in 9 s, for that machine and then for each of the others:

| | Segments out of order | Needless resends | Timeouts |
|---|---|---|---|
| It loses 20% | 59-89, and 0 | 20-27, and 0 | 2, and 5-11 |
| Healthy, with 256 KB of buffer a port | about 4,000, and 0-2 | 9-11, and 0-2 | 0, and 0 |
| Healthy, with 48 KB | about 3,500, and 45-114 | 1, and 0-5 | 0, and 11-21 |

Charging the senders' timeouts to their destination fails on the last row too. A spare that took those tiles would be named next, so no such rule was built in. A cure must test the machine while the job sends it nothing.

**Fix.** The nodes' pings are such a test: they are small and evenly spaced. Both ends count those that take over 50 ms, and leave out their worst link. See [the entry](../unattended-jobs.md).

**Cost.** One more small message for each ping.

**Test.** `tests/faults/test_slowness.py`: `test_a_machine_that_loses_incoming_packets_is_named`.

**Found by** a tester of the cluster's core.
