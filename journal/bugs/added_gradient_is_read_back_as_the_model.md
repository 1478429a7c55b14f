# An added gradient was read back as the model

**Showed.** After `gradient` was added to `model.nc`, whose variable is `vp`, reading `model` gave the gradient.

**Cause.** The job's only write was taken for the file's only dataset.

**Fix.** It stands in only if the file has nothing else. See [one table of writes](../one-table-of-writes.md).

**Cost.** The reading is refused, as in the interpreter, until it names `:vp`.

**Test.** `test_a_read_after_a_write_gets_the_dataset_that_it_names` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
