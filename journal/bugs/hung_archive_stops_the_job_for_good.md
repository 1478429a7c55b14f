# A hung archive stopped the job for good

**Showed.** Every holder's disk was called dead, and none could promise again.

**Cause.** The archive was written by the thread that writes promises and commits.

**Fix.** It is written, and listed, on threads that nobody waits for (`net::Errands`). After 120 s without progress the member reports an
archive error and the job goes on; later copies fail at once until that thread returns. Workers look there only for tiles that no machine has.

**Cost.** One wait of 120 s.

**Test.** `tests/faults/test_archive.py::test_an_archive_that_hangs_holds_up_neither_a_recovery_nor_the_nodes_end`; `memory_test.cpp` waits
out the limit. The reproducer hangs `rename`, which the archive no longer calls, so it proves little now.

**Found by** the independent review of 7604032.
