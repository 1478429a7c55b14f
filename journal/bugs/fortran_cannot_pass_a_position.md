# Fortran could not pass a position

**Showed.** `p(3)` was refused for a parameter `p: f64[3]`, which needed the shape (1, 3).

**Cause.** A value travels as an array of one element, and only a number was given that dimension.

**Fix.** The same as for [a scalar in a file](hdf5_scalar_cannot_be_read.md).

**Cost.** None.

**Test.** `test_one_element_is_a_vector_of_one` in `tests/files/test_unusual_forms.py`.

**Found by** a search of 16550526 by a tester.
