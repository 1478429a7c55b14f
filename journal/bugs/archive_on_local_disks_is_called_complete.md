# An archive on local disks was called complete

**Showed.** Each machine archived on its own disk, and a stop reported success.

**Cause.** Every node made the directory wherever it was missing.

**Fix.** Only the submitter makes `ARCHIVE/job-NAME`. A node that does not find it reports an archive error, and the stop says to keep the
machines.

**Cost.** The submitter must see the archive, as it had to for resuming.

**Test.** `tests/faults/test_archive.py::test_a_stop_says_so_if_the_machines_do_not_share_the_archive`.

**Found by** the independent review of 7604032.
