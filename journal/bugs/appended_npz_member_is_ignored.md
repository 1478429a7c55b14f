# An array that was appended to a .npz archive again was read as it first was

**Showed.** After `zipfile.ZipFile(path, "a")` had added a new `x.npy`, NumPy gave the new array and Tessel the old, with status 0. Also, an archive from `numpy.savez` with arrays called `format` and `shape` was refused as a bad sparse matrix.

**Cause.** libzip finds the first member of a name, and Python the last.

**Fix.** The archive keeps its own index, in which the last counts. A sparse matrix must have `data` too.

**Cost.** None.

**Test.** `tests/files/test_sparse_formats.py`: `test_of_two_members_with_one_name_the_later_counts`, and the next.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
