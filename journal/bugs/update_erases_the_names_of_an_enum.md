# An update erased the names of an enumeration

**Found by.** A check of a fix.

**Showed.** Facies that were written back lost the names `sand`, `shale` and `salt`, with status 0. A dataset that h5py could append to no longer could be.

**Cause.** The old dataset was replaced by a plain one of the array's own type.

**Fix.** Integers are stored in the enumeration as it is. One without a name is refused, as are another shape, real numbers, and records that hold an enumeration. A dataset with an unlimited dimension keeps that, and its chunks.

**Cost.** Those refusals. The library, and so one process, fills such datasets.

**Test.** `test_an_enumeration_keeps_its_names` and `test_a_dataset_that_could_grow_still_can` in `tests/files/test_updates_in_place.py`.
