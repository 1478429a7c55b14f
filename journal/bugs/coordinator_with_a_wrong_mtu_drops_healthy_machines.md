# A coordinator that lost large packets dropped healthy machines in turn, for ever

**Showed.** The coordinator's machine dropped incoming packets over 1,200 bytes. Beside an idle spare the job saved nothing more: whichever machine printed "stopped answering" every 5 s, or all workers stalled for ever longer.

**Cause.** Any other such machine misses its orders and is given up. A coordinator gets its own without the network, and never suspected itself.

**Fix.** `Coordinator::resign_if_deaf`. If there is a spare, it resigns at the third stall or silence since the job last got further. An earlier silence counts only if that machine has come back.
Its successor does not do the same before a new save, so the limits on attempts still hold.
Without a spare the loop remained, with no pause or with one that asked for another machine. So `pause_if_deaf` pauses at a silence that follows four such signs, and names the MTU.

**Cost.** A sound coordinator may resign once when the job is stuck for another reason. Its counts of attempts go with it, so a pause for a dead network comes 105 s later, and `status` shows it as slow for a minute.
From the fifth failure without a save, a holder's silence costs 4 s more, which count towards `--pause-limit`.

**Test.** `tests/unit/simulator/stragglers_test.cpp`: `ACoordinatorThatLosesLargePacketsResigns` and `WithoutASpareSuchACoordinatorPausesTheJob`.

**Found by** a tester of the cluster's core.
