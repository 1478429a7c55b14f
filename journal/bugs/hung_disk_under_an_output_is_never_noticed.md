# A disk that hung under a worker was never noticed

**Showed.** Rank 0's disk was frozen between two saves. Its worker blocked in a write, and the job said "running" for ever beside a spare.

**Cause.** A node watched only its own disk operations. A blocked worker looked like one in a long kernel.

**Fix.** While its workers end no iteration, a node looks every 5 s for a thread in state D that uses no processor time (`Blockage`), and its heartbeats say for how long.
After 120 s the coordinator swaps that machine for a spare (`watch_for_hangs`). It is no `disk` fault, since a tape or a slow server would then pause a job, and in the end fail it:
without a spare, or if most machines hang, the job says so and waits, and each swap doubles the patience.

**Cost.** One more field in `HeartbeatReply`. A sound server that is silent for minutes costs a few recoveries. A wait that the kernel shows as an ordinary sleep is not seen.

**Test.** `Blame.AMachineWhoseWorkerHangsOnItsDiskIsReplaced`, `Blame.AFileServerThatIsSlowForAllIsWaitedFor`, and `tests/unit/node/blockage_test.cpp`.

**Found by** a tester of the cluster's core.
