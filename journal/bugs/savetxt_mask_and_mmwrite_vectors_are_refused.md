# Savetxt mask and mmwrite vectors are refused

**Showed.** `1.000e+00` was no `bool`, and a matrix of three columns in Matrix Market no array of `f64[3]`.

**Cause.** Booleans went by their spelling, and a list of entries had no inner dimension.

**Fix.** They go by their value, and such a list is read box by box as a dense one.

**Cost.** None.

**Test.** `test_masks_as_fortran_and_numpy_write_them` and `test_a_matrix_fills_small_arrays` in `tests/files/test_table_lines.py`.

**Found by** a search of 074b70fd by a tester.
