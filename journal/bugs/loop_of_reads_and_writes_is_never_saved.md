# A loop of reads and writes was never saved

**Showed.** A loop that converts every shot of a survey had no iterations, so a crash lost all of it.

**Cause.** Only parallel statements counted as parallel work.

**Fix.** Reading, writing, assembling and transforming an array count too.

**Cost.** Such loops now wait for saves.

**Test.** `test_every_trip_is_an_iteration_and_can_be_resumed_from` in `tests/faults/test_saved_state.py`.

**Found by** the independent review of 7604032.
