# Recoveries put off the archive

**Showed.** A job that restarted its workers more often than `--archive-period` was never archived.

**Cause.** The time since the last copy belonged to the epoch.

**Fix.** It belongs to the coordinator, and heartbeats hand it to successors. A new run that resumes from a checkpoint which the archive
lacks copies its first new save. A failed copy is tried again within a minute.

**Cost.** One more copy after a run that was killed.

**Test.** `tests/faults/test_archive.py::test_recoveries_do_not_put_off_the_archive`; `memory_test.cpp`.

**Found by** the independent review of 7604032.
