# `--pieces` refused an enumeration

**Found by.** A check of a fix.

**Showed.** Fitting integers of over 1 MB were refused after the work. 0.2.0 wrote them, and lost the names. A resizable dataset became fixed.

**Cause.** A virtual dataset cannot keep the type, and workers chose pieces without looking at the old file.

**Fix.** Rank 0 looks, and such a dataset is written whole. Machines that lack the file borrow it. Only one that the submitter does not send, being outside `--input` and `--output` and not bound, is treated as before.

**Cost.** One more look at the old file for each write in pieces.

**Test.** `test_an_enumeration_and_a_dataset_that_can_grow_are_written_whole_in_spite_of_pieces` in `tests/files/test_updates_in_place.py`. For separate machines, see `tests/files/test_limits_of_formats.py`.
