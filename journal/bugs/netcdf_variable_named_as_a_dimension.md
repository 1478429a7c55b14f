# A NetCDF variable with a dimension's name was hidden by a write

**Showed.** With a dimension `depth` and a variable `depth(station)`, reading the variable was refused. Writing it was refused too, or made the dimension a coordinate that hid the variable.

**Cause.** NetCDF stores such a variable as `_nc4_non_coord_depth`.

**Fix.** `stored_name` finds it, for reading and for writing.

**Cost.** None.

**Test.** `tests/files/test_netcdf.py`: `test_a_variable_may_have_the_name_of_a_dimension_that_is_not_its_own`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
