# A nearly empty matrix is stored densely

**Still open.** No fix has been tried yet.

**Showed.** Built from `= 0`, with a small block, by elements, by rows or by key, it is refused for 8 TB.

**Cause.** Storage is chosen by the form of the stores alone.

**To try.** Let the sizes overrule the form.

**Test.** `test_a_matrix_is_sparse_however_it_is_built` in `tests/at_scale/test_ordinary_spellings.py`, which is expected to fail.
