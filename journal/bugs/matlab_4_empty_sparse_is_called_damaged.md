# MATLAB 4 empty sparse is called damaged

**Showed.** A matrix without entries was called damaged.

**Cause.** matio cannot read one.

**Fix.** That of [the moved entries](matlab_4_sparse_entries_move_to_other_columns.md).

**Cost.** None.

**Test.** `test_matrices_have_matlabs_shape` in `tests/files/test_matlab.py`.

**Found by** a search of 074b70fd.
