# Fortran cannot get a field that is a small array

**Showed.** `tessel_get` found no `return.place` for a field `f64[3]`.

**Cause.** Results list a record number by number.

**Fix.** `tessel_get` gathers them. `tessel_find` cannot, with its one step.

**Cost.** None.

**Test.** `test_c_gets_a_field_that_is_a_small_array` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd by a tester.
