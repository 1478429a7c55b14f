# A machine with an old disk began a rival of an epoch that it had forgotten

**Showed.** Seed 73019322 of the simulator. Staged, the job forgot saves that machines within reach had, or went on behind one that it had announced.

**Cause.** Beside a client, a successor counted the old disk at once, and gave its epoch the next number. A working leader ignored what a client knew of a rival.

**Fix.** [Three rules](../rival-epochs.md): wait for nodes that still follow another, leap in number (only beside a client), and prepare anew for such a client.

**Cost.** Up to 7 s and one round of promises, in a recovery that needs a restarted node's vote.

**Test.** `tests/unit/simulator/rivals_test.cpp`, with each rule broken in `tests/faults/test_simulated_rivals.py`; `NO_LEAP` in `tests/model`.

**Found by** 100,000 fresh schedules.
