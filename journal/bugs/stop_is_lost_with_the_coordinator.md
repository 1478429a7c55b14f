# A stop was lost with the coordinator

**Showed.** `tessel stop` hung, or said that the job was not running, and the job ran on.

**Cause.** `Stop` went to one coordinator, with no deadline. The keeper gave up after 1.5 s without one.

**Fix.** Both repeat the wish to each coordinator that they find: `tessel stop` until no node answers, the keeper until one confirms it or
none is found for 15 s, which it then says.

**Cost.** A stop takes up to 15 s if all machines are silent, and 3 s more if one is frozen.

**Test.** `tests/faults/test_memory.py::test_a_stop_outlives_the_coordinator_that_was_told`; `memory_test.cpp`.

**Found by** the independent review of 7604032.
