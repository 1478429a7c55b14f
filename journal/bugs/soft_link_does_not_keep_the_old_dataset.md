# A soft link did not keep the old dataset

**Showed.** Writing `model` changed `start`, a soft link to it. The manual says that the old values stay under that name.

**Cause.** Only the count of hard links was looked at.

**Fix.** Soft links to a dataset are made hard before it is replaced. A write now changes exactly one entry of one group, which also makes the rule for aliases simple.

**Cost.** Replacing a dataset visits every link of the file. A link such as `latest` no longer follows its dataset; a link to a group still does.

**A test said the opposite.** `test_a_dataset_is_read_back_by_any_of_its_names_and_the_others_as_they_were` expected the link to follow, as it does in h5py. Of that and the manual, we kept the one that loses no data.

**Test.** `test_its_own_library_finds_the_new_values_and_all_else_unchanged` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
