# Nodes for an export unfinished a job

**Showed.** `status` called a finished job "waiting".

**Cause.** Any node's answer took the place of the recorded end.

**Fix.** Nodes that wait do not, unless a command is under way.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_nodes_that_wait_do_not_unfinish_it`.

**Found by** a search of 074b70fd.
