# Removing a used input spoilt the restart point

**Showed.** The job blamed "another program".

**Cause.** Only jobs with checkpoints were compiled for the formats that their inputs once had.

**Fix.** So is a job with a point.

**Cost.** None.

**Test.** In `tests/launch`, test_one_machine.py: `test_it_needs_no_starting_model_of_two_dimensions`.

**Found by** a search of 074b70fd.
