# `status` and `stop` vouched for saves that the job's directory did not know

**Showed.** With no keeper and a full directory, `status` showed the machines' last save. And `tessel stop` saved and stopped a job whose machines did not share the directory, after which `status` named an earlier save.
Either save could be forgotten with old disks.

**Cause.** `status` ignored a failure to note the save, and `stop` noted nothing.

**Fix.** `status` shows a save only once it is noted, and otherwise says why. `stop` notes the save of a confirmed stop if it can; it names no iteration.

**Cost.** From a read-only or full directory, `saved` stays at the last that is noted there.

**Test.** `test_nor_one_that_only_a_stop_has_heard_of` and the next in `tests/faults/test_memory.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
