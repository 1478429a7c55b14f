# A small store made a `sparse` array dense

**Showed.** One element of a vector, or a 2 x 2 block of a matrix, had the job refused for 8 TB.

**Cause.** A store kept an array sparse only if it had fewer indices than the array has dimensions.

**Fix.** Any other store first asks the runtime whether the array is sparse and has room for it (`has_room` in `runtime/appender.cpp`), and if so is listed. Under a mask the stores are counted as they are made. `+=` and `-=` do not read the array, so a loop of them sorts once.

**Cost.** Such a statement on an array that may be sparse is compiled in one more version. One that reads the array, as `*=` does, sorts it. A store outside the array is reported in the words of a scatter. The plan has a new step.

**Test.** `test_a_small_store_leaves_a_sparse_array_sparse` in `tests/at_scale/test_ordinary_spellings.py`, and other spellings in `tests/sparse/test_staying_sparse.py`.

**Found by** the independent review of 7604032.
