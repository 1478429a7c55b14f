# A pipe that does not block lost lines

**Found by.** A lead from a search of 074b70fd.

**Showed.** With such a pipe as its output and a slow reader, `tessel run` printed 2,018 of 30,000 lines. It ended with 75, and asked whether the disk was full.

**Cause.** The C library takes EAGAIN for an error.

**Fix.** The command makes its output streams block.

**Cost.** A parent that shares the same open pipe finds that it blocks too.

**Test.** `tests/launch/test_full_pipes.py`.
