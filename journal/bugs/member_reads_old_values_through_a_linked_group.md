# A member read old values through a linked group

**Showed.** A member wrote `v2/m`, and read the old values as `latest/m`.

**Cause.** Members compared datasets by their spelling.

**Fix.** They use the job's rule, which now also knows the aliases of a dataset that is new. See [one table of writes](../one-table-of-writes.md).

**Cost.** None, unless two written datasets have the same last name.

**Test.** `test_a_read_after_a_write_gets_the_dataset_that_it_names` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
