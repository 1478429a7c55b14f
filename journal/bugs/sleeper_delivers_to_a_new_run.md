# A machine that slept through the end delivered to a later run from the start

**Showed** It put an old version in the output's place. Its rank as a writer, from the earlier run, was recorded as the latest.

**Cause** A job that runs again from the start takes a new name and counts its epochs afresh, but keeps its keys. The submitter took the keys as proof of the job.

**Fix** Each request to the submitter names its job, and one of another name is refused.

**Cost** One more field in the protocol.

**Test** `tests/files/test_deliveries.py`, `test_a_machine_that_slept_through_the_end_delivers_nothing_to_a_run_from_the_start`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
