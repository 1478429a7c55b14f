# A coordinator that woke up could end a later run

**Showed.** Found by reading: one that was frozen with a stop or an error in hand marked the job as ended when it woke, and every node that
shared the directory left.

**Cause.** The mark `ended` said nothing of whose end it was.

**Fix.** Only a client writes `ended`. A coordinator writes `dismissal`, with its generation and epoch, and a node heeds that only if it has
taken part in no later epoch, and in some epoch since it started.

**Cost.** None.

**Test.** `Memory.TheEndOfAnEarlierEpochSendsNoNodeAway` in `tests/unit/simulator/memory_test.cpp`; `HEEDS_AN_OLD_END` in `generations.pml`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
