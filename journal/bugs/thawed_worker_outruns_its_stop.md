# A thawed worker outran its stop

**Found by.** A rerun of an older bug's script.

**Showed.** Under heavy load, a job that was stopped while one machine was frozen computed 15 more iterations once that thawed. No output changed.

**Cause.** The worker woke before its node had read of the stop, and ran on to its gate. Thawing only the workers gave 39 iterations every time.

**Fix.** A node notes each tick in the memory that it shares with its workers. After a gap of 3.5 s, no iteration begins until it has ticked for a second.

**Cost.** One more reading of the clock in each iteration, and a second after such a gap.

**Test.** In `tests/launch/test_sleepers.py`: `test_workers_that_thaw_before_their_nodes_wait_for_them`.
