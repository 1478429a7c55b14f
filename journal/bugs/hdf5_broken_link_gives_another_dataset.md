# HDF5 broken link gives another dataset

**Showed.** If `model` was a broken link, the file's other dataset was read.

**Cause.** Whatever could not be opened counted as absent.

**Fix.** It counts as a dataset, so it is chosen and refused, or keeps another from being the only one. Nor does a dataset stand in for a group that it is not in.

**Cost.** None.

**Test.** `test_what_cannot_be_read_is_not_absent` in `tests/files/test_chosen_datasets.py`.

**Found by** a search of 074b70fd.
