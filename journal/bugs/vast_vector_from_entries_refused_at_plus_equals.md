# A vast vector from a file of entries was refused at `+=`

**Showed.** `input v: [0..1000000000000] f64` from a `.mtx` file, then `v[7 * n * n] += 1.0` and `print v[7]`, asked for 8 TB. It came with the first fix of `vector_from_entries_loses_a_zeros_sign`.

**Cause.** That fix made the vector dense, so that a term of +0 would leave a stored -0 alone.

**Fix.** The vector stays sparse, and such terms become -0, which changes nothing that it is added to (`make_zeros_negative`).

**Cost.** None.

**Test.** `tests/sparse/test_meaning.py`: `test_adding_to_a_vast_vector_from_a_file_of_entries_leaves_it_sparse`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
