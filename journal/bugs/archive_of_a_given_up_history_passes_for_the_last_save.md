# An archive of a history that was given up passed for the last save

**Showed.** It had the same iteration, and the job ended with 0 and that history's values.

**Cause.** `proven_start` compares iterations.

**Fix.** It still does, but [the workers refuse such a checkpoint](given_up_checkpoint_comes_back_without_a_change.md). One with the same changes has the same bits.

**Cost.** None.

**Test.** In `tests/launch`, test_histories.py: `test_a_checkpoint_that_was_given_up_does_not_come_back`.

**Found by** a search of 074b70fd.
