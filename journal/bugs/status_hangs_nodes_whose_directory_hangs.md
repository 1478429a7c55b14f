# `tessel status` froze every node on which the job's directory hung

**Showed.** While the nodes' mount of the directory hung, the job went on, until somebody asked for its status. Then each node that was asked fell silent.

**Cause.** A node looked for the end mark on its loop before it answered.

**Fix.** It looks on the thread that does so each second, and answers without that after a second.

**Cost.** None.

**Test.** `test_status_does_not_hold_up_machines_on_which_the_directory_hangs` in `tests/faults/test_memory.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
