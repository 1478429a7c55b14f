# An input dataset was read from the output folder

**Showed.** Once one dataset of `out/survey.h5` was written, the others were read from there, and so were the last run's results.

**Cause.** The question was whether the job had written the file, not the dataset.

**Fix.** It is asked of the dataset. See [one table of writes](../one-table-of-writes.md).

**Cost.** Such a reading looks into the input file once more.

**Test.** `test_a_read_after_a_write_gets_the_dataset_that_it_names` in `tests/files/test_what_a_path_means.py`.

**Found by** a search of 074b70fd.
