# Resident job refuses plain Python values

**Showed.** `(1, 2)` was no `(int, f64)`, 0.1 no `f32` field, and a sparse array of records raised SciPy's error after the call.

**Cause.** Python chose a value's form without knowing the parameter's type.

**Fix.** The interface describes every parameter's element. Sparse records come back dense.

**Cost.** None.

**Test.** `test_plain_values_fill_records_as_in_a_program` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd by a tester.
