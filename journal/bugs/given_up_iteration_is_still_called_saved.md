# An iteration that was given up was still called saved

**Showed.** After `--accept-older` and the loss of the submitter, `status` and `stop` named a save that no disk had.

**Cause.** The witness was lowered only on `started`, and only by the keeper that held the consent.

**Fix.** A witness belongs to a generation, and a later generation's replaces it. The client lowers its own in the same sync that accepts
the epoch.

**Cost.** None.

**Test.** `tests/faults/test_memory.py::test_what_was_given_up_is_not_called_saved_by_the_next_client`.

**Found by** the independent review of 7604032.
