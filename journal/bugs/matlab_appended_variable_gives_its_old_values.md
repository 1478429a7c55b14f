# MATLAB appended variable gives its old values

**Showed.** Of a variable that was appended again, the old values were read.

**Cause.** `Mat_VarRead` takes the first of a name.

**Fix.** The last is read, by its place, as SciPy does.

**Cost.** None.

**Test.** `test_a_variable_that_was_appended_again_has_its_new_values` in `tests/files/test_matlab.py`.

**Found by** a search of 074b70fd.
