# A dead client was taken to have heard the end

**Showed.** If the submitter died as the job finished, the next command ended with 75, "out of touch".

**Cause.** A broken connection dismissed the nodes.

**Fix.** Only `EndHeard` does, or `--pause-limit`. The client stays until its answer is confirmed, for at most 1.5 s.

**Cost.** A job that ends with no client keeps its machines until `--pause-limit`; `status` calls that a pause, and `tessel stop` ends it.

**Test.** `tests/faults/test_memory.py::test_a_client_that_dies_at_the_end_has_not_heard_it`.

**Found by** the independent review of 7604032.
