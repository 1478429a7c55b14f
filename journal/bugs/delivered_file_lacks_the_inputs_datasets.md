# An HDF5 input that only the machines had lost its datasets when the job added one

**Showed** The submitter got a file with the new dataset alone, and the job could no longer read the others. The machines' copies were unharmed.

**Cause** A write builds on the submitter's file, and there was none.

**Fix** If there is none, the first write to a file that the job has read builds on that input.

**Cost** One copy of the input.

**Test** `tests/files/test_deliveries.py`, `test_an_input_that_only_the_machines_have_keeps_its_datasets_when_the_job_adds_one`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
