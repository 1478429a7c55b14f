# A stop waited for 50 more iterations if its save was stuck

**Showed.** One machine lost large packets, and iterations took 6 s. `tessel stop` had not ended after 200 s.

**Cause.** [The last save is waited for](stop_abandons_a_slow_save.md), since a dead link ends the epoch. But that is noticed only when all workers wait, and they may go 50 iterations beyond the save before.

**Fix.** The last save is given up once no holder's disk has worked for a minute.

**Cost.** Such a stop takes a minute, and the save before stands.

**Test.** `tests/faults/test_slowness.py`: `test_but_not_for_one_that_is_stuck_while_the_workers_go_on`.

**Found by** a tester of the fix of slow last saves.
