# A new NetCDF variable was transposed on a square grid

**Showed.** `vs = vp / 2` had the dimensions (lon, lat).

**Cause.** It named no dimensions, so the library took the first of each length.

**Fix.** Where a length is in doubt, it gets the dimensions of the other variables of its shape, if they agree, or else ones that mean nothing. They are marked as chosen, and are taken off if its shape changes.

**Cost.** A new variable visits every dataset of the file. An array that the program has transposed on a square grid is labelled like its neighbours, since a region has no names.

**Not chosen.** Refusing would come at the end of the work. Without the mark, a history that grows past the length of `lat` would be refused from then on.

**Test.** `test_a_new_variable_on_a_square_grid_gets_no_false_dimensions` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
