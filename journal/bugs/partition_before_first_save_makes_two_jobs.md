# A partition before the first save made two jobs

**Showed.** New machines began from nothing while the first had saved hundreds of iterations. Seeds 1241779, 1703770 and 3512861.

**Cause.** The client kept no memory of the first epoch.

**Fix.** The client accepts the first epoch too, synced, before a worker starts, and that ends its ceiling of 0. Acceptance alone was not
enough: machines that had adopted an epoch which the client never accepted could go on by themselves in the next, so the record now carries
`awaits_client`. Each beginning without a record's voters is a new generation; claims, records, ends and workers carry it, and an older one
gives way.

**Cost.** Two syncs and a round trip at the start. A pause if all machines are replaced before the first save, unless the job was stopped.
Records have three more fields.

**Test.** `tests/faults/test_memory.py::test_new_machines_do_not_begin_a_job_that_others_have_begun`,
`tests/unit/simulator/memory_test.cpp`, the three seeds, and planted bugs in the simulator and `generations.pml`.

**Found by** the independent review of 7604032.
