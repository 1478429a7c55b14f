# A thawed worker outruns its stop (open)

**Found by.** A rerun of an older bug's script.

**Showed.** Under heavy load, a job that was stopped while one machine was frozen computed 15 more iterations once that thawed. No output changed.

**Cause.** The worker woke before its node had read of the stop, and ran on to its gate. Thawing only the workers gave 39 iterations every time.

**Fix.** **Not fixed.** One was built and undone: a node noted each tick in the memory that it shares with its workers, and after a gap of 3.5 s no iteration began until it had ticked for a second.
That passed the test below. But `test_a_machine_that_wakes_puts_no_old_version_over_an_output` needs a thawed worker to go on for two iterations, up to a write. It must first be replaced by one that freezes the worker within the iteration that writes.

**Test.** In `tests/launch/test_sleepers.py`: `test_workers_that_thaw_before_their_nodes_wait_for_them`, expected to fail.
