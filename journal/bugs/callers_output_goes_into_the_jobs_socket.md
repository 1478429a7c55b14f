# What a caller printed could go into the job's socket

**Showed.** A C program that had closed its standard output, as a daemon may, started a job. What it printed afterwards reached the job as a request.

**Cause.** The socket took the lowest free descriptor.

**Fix.** It is moved above the standard streams, as the library's other descriptors are.

**Cost.** None.

**Test.** `tests/python/test_resident.py`: `test_a_caller_may_have_closed_its_standard_output`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
