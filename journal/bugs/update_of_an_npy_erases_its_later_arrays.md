# An update of an `.npy` erased its later arrays

**Found by.** A search.

**Showed.** `numpy.save` can put several arrays in one open file. `input m` and `output m` left only the first.

**Cause.** The reader did not report that it had left anything out.

**Fix.** It does if another array follows, and the write is then refused.

**Cost.** None.

**Test.** `test_the_later_arrays_of_an_npy_file_stay` in `tests/files/test_partial_updates.py`.
