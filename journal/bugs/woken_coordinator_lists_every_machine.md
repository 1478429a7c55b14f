# Open: a coordinator that has just woken says that every machine counts

**Showed.** In the simulator, seed 50899649. A rack with the coordinator was frozen, and the job went on with both copies in another rack, and said so. A tenth of a second after the thaw,
the old coordinator's status was `running`, with every machine listed. The schedule then cut the other rack off, and the job paused for its checkpoint. Nothing was lost. It has not been seen on real processes.

**Cause.** A frozen node gets no ticks, so until it hears of its successor it answers as it would have before. `tessel status` takes the first answer that says `running`, and corrects only its save.

**No fix was tried.** It was found last. A coordinator would have to hear from a majority before it answers.

**Test.** `tests/faults/test_simulator.py`: `test_machines_are_listed_only_once_they_count` is expected to fail. It stages the case, since the seed no longer reaches it.

**Found by** the simulator's last campaign.
