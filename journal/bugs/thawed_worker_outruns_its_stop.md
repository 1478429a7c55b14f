# A thawed worker outruns its stop

**Found by.** A rerun of an older bug's script.

**Showed.** Under heavy load, a job that was stopped while one machine was frozen computed 15 more iterations once that thawed. No output changed.

**Cause.** The worker woke before its node had read of the stop, and ran on to its gate. Thawing only the workers gave 39 iterations every time.

**Fix.** At each tick a node gives its workers a lease of 3.5 s, in the memory that they share. Without one they begin no iteration. After so long a gap the node first ticks for 1.3 s, in which it looks at the job's directory.
A thawed worker still ends the iteration that it is in.

`test_a_machine_that_wakes_puts_no_old_version_over_an_output` and `test_a_machine_that_slept_through_the_end_delivers_nothing_to_a_later_run` knew that a thawed worker had written when it came to the iteration after the next. They now have a mark right after the write.

**Test.** `test_workers_that_thaw_before_their_nodes_wait_for_them` in `tests/launch/test_sleepers.py`.
