# A write to a dataset that has two names left the written one without attributes

**Showed.** With `file["latest"] = file["run7"]`, or a soft link, a write to `latest` gave it the new values but no `units`. The other name kept all that it had.

**Cause.** Such a dataset is left to its other name, and the new one was made from nothing.

**Fix.** The new one gets a copy of the attributes, except those that tie the old one to its dimensions. Nothing is copied out of another file.

**Cost.** None.

**Test.** `tests/files/test_hdf5.py`: `test_a_write_to_one_of_a_datasets_names_keeps_the_attributes_of_all`.

**Found by** a tester of the callers and file formats.
