# The last word of a stopped run ended the next

**Showed.** In the simulator, seed 1066. A coordinator froze as it dismissed its nodes, and woke just after the job had been submitted again. The new command read its note, and ended with "stopped".

**Cause.** A note counted as old only once the client had accepted a later epoch.

**Fix.** A client that has accepted no epoch, and has not attached to one at work, ignores word of a stop that it has not asked for.
A first version did so only once it had handed the job to a node (seed 10019926).

**Cost.** None.

**Test.** The simulator's `haunted` schedules, with the bug planted.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
