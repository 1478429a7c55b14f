# A job that keeps changing its coordinator never reaches its pause limit

**Showed.** All 5 machines dropped incoming packets over 1,200 bytes. Every 5 to 10 s a machine or the coordinator "stopped answering", with no pause, for as long as it was watched (4 minutes).
When only the coordinator of a job without a spare dropped the large packets that it sent, the job paused, but was still there after 200 s with a `--pause-limit` of 30.

**Cause.** The failures and the time in pauses since the last save are counted by the coordinator, and each successor starts from nothing. Here none lasts long enough.

**Attempt.** `Coordinator::pause_if_deaf` cures [the case in which the coordinator stays](coordinator_with_a_wrong_mtu_drops_healthy_machines.md). In the simulator it ended only 2 of 8 such jobs.
A cure must hand the counts on, also between rival coordinators, without ending a job for the time that a cut-off minority was paused.

**Fix.** The client outlives the coordinators, so it counts them: `Watcher::note_succession`. A job whose keeper is dead still goes on trying.

**Test.** `tests/unit/simulator/stragglers_test.cpp`: `AJobEndsIfAllItsMachinesLoseLargePackets`.

**Found by** a tester of the fix of a coordinator with a wrong MTU.
