# Attaching hid a pause

**Showed.** A command that attached to a paused job said only that it was running.

**Cause.** The viewer skipped all past events but `started` and `finished`.

**Fix.** It also shows past notices, and the last pause if nothing has ended it.

**Cost.** None.

**Test.** `tests/faults/test_memory.py::test_a_command_that_attaches_is_told_of_the_pause`.

**Found by** the independent review of 7604032.
