# Values shared one dataset

**Showed.** Every number, small array or expression went to the dataset "a temporary array", each over the last.

**Cause.** Such a value is copied to a nameless array, whose description was used.

**Fix.** As for `dataset_takes_the_compilers_name`. An expression is named by its text, so it needs no refusal and two never share a
dataset.

**Cost.** Those datasets have new names.

**Test.** `tests/files/test_hdf5.py`: `test_a_dataset_is_named_as_the_statement_has_it`.

**Found by** the independent review of 7604032.
