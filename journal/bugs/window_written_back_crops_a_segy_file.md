# A window that was written back cropped a SEG-Y, `.mtx` or `.npz` file

**Found by.** A check of a fix.

**Showed.** A part that was read with `at` replaced the whole of an earlier output, with status 0.

**Cause.** The guard had a branch for each format, and none for these.

**Fix.** The reader [reports what it left out](../what-a-write-keeps.md#what-was-read), and one rule serves all formats.

**Cost.** None.

**Test.** `test_a_window_crops_no_earlier_output` in `tests/files/test_partial_updates.py`.
