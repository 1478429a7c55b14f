# A dataset took the compiler's name

**Showed.** Two results of one function both went to a dataset named after its local array, so the first was lost. A `read` could take
another dataset.

**Cause.** The name came from the array that held the values after inlining.

**Fix.** The checker records what the statement spells (`tree::File::subject`), and the plan carries it. The workers and the interpreter use
only that.

**Cost.** Inside a function a dataset is named after the parameter, as the interpreter had it, and no longer after the caller's array. The
plan's encoding has one more field.

**Test.** `tests/files/test_hdf5.py`: `test_a_dataset_is_named_as_the_statement_has_it`.

**Found by** the independent review of 7604032.
