# Jobs that started together still lost a port

**Found by.** A check of a fix.

**Showed.** About 1 start in 100 ended with "widen --ports".

**Cause.** [Our fix](jobs_started_together_fight_for_one_port.md) warned off only other keepers, and not nodes.

**Fix.** The keeper opens the port as it chooses it, and keeps that socket. The warnings are gone.

**Cost.** None.

**Test.** `ReservedPort.IsNeverFreeBeforeItIsUsed`, which could not be built before the fix, and `tests/launch/test_shared_hosts.py`.
