# A resident job refused to write a dataset that its caller had deleted

**Found by.** A review.

**Showed.** It had read a part of the dataset, and said that the rest would be lost.

**Cause.** It forgot a reading only when the whole file had gone.

**Fix.** It also looks whether the dataset has.

**Cost.** One look at the file, if the dataset was read.

**Test.** `test_a_dataset_that_the_caller_deletes_is_forgotten` in `tests/python/test_options_of_resident_jobs.py`.
