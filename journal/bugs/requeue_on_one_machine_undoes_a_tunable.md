# A requeue on one machine undid a change

**Showed.** It said that the tunable kept its later value, and then set it back.

**Cause.** The restart point read all the command's values, and not those that were left after the requeue.

**Fix.** `settle` gives a job on one machine its latest values, with only those that the command may set.

**Cost.** None.

**Test.** In `tests/launch`, test_one_machine.py: `test_a_requeue_undoes_no_change`.

**Found by** a check of a fix.
