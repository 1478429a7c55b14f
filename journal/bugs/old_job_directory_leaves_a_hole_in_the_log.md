# An old job directory left a hole in the log

**Showed.** Lines printed since the copy was made were gone, with status 0.

**Cause.** The machines forgot a line once the submitter's one disk had it.

**Fix.** Checkpoints and the coordinator keep the last 4 MB of logged lines too, so an old log catches up. If it lacks more, the client
remembers that, and the job ends with status 75 and says how many are missing.

**Cost.** Up to 4 MB more in tile 0's checkpoint, sent to the coordinator again at each recovery. Keeping every line would make each
recovery as slow as the log is long.

**Test.** `tests/faults/test_memory.py::test_the_machines_make_good_an_old_log`; `Ending.ALogWithAHoleIsNoSuccess` in `memory_test.cpp`.

**Found by** the independent review of 7604032.
