# A member read its own dataset in place of another

**Showed.** A member added `mask` to `model.h5`, read `model`, and got the mask.

**Cause.** Members had their own copy of the rule for a lone dataset, which looked neither at the file nor at the job's writes.

**Fix.** They use the job's rule. See [one table of writes](../one-table-of-writes.md).

**Cost.** A member that reads its lone dataset by another name asks the job first, so that file counts as read, and is published at the end.

**Test.** `test_a_read_after_a_write_gets_the_dataset_that_it_names` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
