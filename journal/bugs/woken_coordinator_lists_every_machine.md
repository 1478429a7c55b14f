# A coordinator that has just woken says that every machine counts

**Showed.** In the simulator, seed 50899649. A rack with the coordinator was frozen, and the job went on with both copies in another rack, and said so. A tenth of a second after the thaw,
the old coordinator's status was `running`, with every machine listed. The schedule then cut the other rack off, and the job paused for its checkpoint. Nothing was lost. It has not been seen on real processes.

**Cause.** A frozen node gets no ticks, so until it hears of its successor it answers as it would have before. `tessel status` takes the first answer that says `running`, and corrects only its save.

**Fix.** A node that finds a gap of 3.5 s on its clock tells its coordinator, whose status then counts only the machines that it has heard anew.

**Test.** `tests/unit/simulator/domains_test.cpp`: `AWokenCoordinatorListsNoMachines`.

**Found by** the simulator's last campaign.
