# A submitter that had no copy of an input could not attach

**Showed** Once the job had written a file of the input's name, attaching was refused: "the input has changed".

**Cause** With no original on the submitter, the job's own output was hashed in the input's place.

**Fix** A file that the job made is no copy of an input.

**Cost** None.

**Test** `tests/files/test_inputs_by_contents.py`, `test_a_submitter_that_had_no_copy_of_an_input_attaches_after_the_job_has_written_one`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
