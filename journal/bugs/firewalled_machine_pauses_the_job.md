# A machine that took no new connections paused the job beside a spare

**Showed.** At the next recovery its ward could not deliver copies. One ward after another was replaced, until the pause limit.

**Cause.** The failed call was plain trouble of the caller. Pings got through, on a connection that the other had dialled.

**Fix.** A call that is not taken (`bulk::Unreachable`) is reported as a broken link to the partner, so `Coordinator::cut_between` leaves that one out, or the caller if it fails with the next too.

**Cost.** None known. A fetch that fails is still charged to the caller, but it fails only if no other copy is left.

**Test.** `test_a_machine_that_takes_no_new_connections` in `tests/faults/test_network.py`; `Blame.AMachineBehindAFirewallIsLeftOutAndNotItsWard`; the simulator's `disabled` schedules.

**Found by** a tester of the cluster's core.
