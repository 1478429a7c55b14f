# A vector from a file of entries lost the sign of a zero

**Showed.** If `v` came from a `.mtx` file, `v[k] += 0.0` at computed subscripts turned a stored -0 into +0. From a `.npy` file it did not.

**Cause.** The compiler leaves out terms of zero only for arrays that it expects to be sparse, which a vector that is read is not. The runtime kept it sparse all the same.

**Fix.** Such a scatter says that it `has_zero_terms`, and the runtime adds those as -0.

**Cost.** A plan has one more field. To make the vector dense instead refused vast ones.

**Test.** `tests/sparse/test_meaning.py`: `test_adding_zero_leaves_a_negative_zero_in_a_vector_from_a_file_of_entries`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
