# A trip that ended in `return` was no iteration

**Showed.** A solver that returned on its first trip was never saved, however often it ran.

**Cause.** Only `break` marked the end of the trip that it left.

**Fix.** `return` marks the end of a trip of each loop that it leaves, once its value is stored.

**Cost.** None.

**Test.** `test_every_trip_is_an_iteration_and_can_be_resumed_from` in `tests/faults/test_saved_state.py`.

**Found by** the independent review of 7604032.
