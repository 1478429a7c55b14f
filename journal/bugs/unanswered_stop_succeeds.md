# `tessel stop` ended with status 0 when no machine answered

**Showed.** There was no keeper, and the machines were out of reach. The command said that they might still run, and they did, but a script saw success.

**Cause.** Silence was taken for a job that had died.

**Fix.** That is status 75, as for any stop that is not confirmed. A job that is known to have stopped or finished still gives 0.

**Cost.** Stopping a job whose machines have all died gives 75 too, since nothing tells the two apart.

**Test.** `test_machines_that_missed_a_stop_can_do_no_harm` in `tests/launch/test_silence.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
