# Missing NetCDF cells became data when they were written back

**Showed.** Integers outside a valid range became depths of -9999.

**Cause.** The range was always removed, though only it marked those cells.

**Fix.** The new integers are compared with the old. The range stays unless a new value is outside it. If there are both such a value and an old gap, the write is refused.

**Cost.** A pass over the new integers, if the variable has a range.

**Test.** `test_missing_integers_stay_missing_and_new_ones_are_values` in `tests/files/test_updates_in_place.py`.

**Found by** a search of 074b70fd.
