# A small store makes a `sparse` array dense

**Still open.** No fix has been tried yet.

**Showed.** One element of a vector, or a 2 x 2 block of a matrix, has the job refused for 8 TB.

**Cause.** A store keeps an array sparse only if it has fewer indices than the array has dimensions.

**To try.** Scatter whenever the statement's region is a small part of the array.

**Test.** `test_a_small_store_leaves_a_sparse_array_sparse` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
