# A dataset that can grow lost its fill value

**Found by.** A check of a fix.

**Showed.** After an update, rows that h5py appended read as 0 in place of NaN.

**Cause.** Only its chunks and filters were kept.

**Fix.** So is its fill value.

**Cost.** None.

**Test.** `test_a_dataset_that_could_grow_still_can` in `tests/files/test_updates_in_place.py`.
