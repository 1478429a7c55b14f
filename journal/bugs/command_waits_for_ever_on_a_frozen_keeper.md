# A command waited for ever on a frozen keeper, and a leaving node on a hung disk

**Showed.** Found by reading.

**Cause.** Neither wait had an end.

**Fix.** The command is refused after a minute, naming the process, and changes nothing. A node that has left exits after 30 s, whatever its threads wait for.

**Cost.** None.

**Test.** In `tests/launch`, test_silence.py: `test_a_frozen_keeper_is_named`. The node's exit has no test.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
