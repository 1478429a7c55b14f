# An output's path ignored `,stored`

**Found by.** A check of a fix.

**Showed.** Integers that were read from `m.nc:v,stored` were refused at the same path if the variable was scaled. If it was not, a number outside the valid range made the range vanish. Real numbers were taken for values.

**Cause.** The option was parsed, and never reached the code that places a dataset.

**Fix.** Such integers are the stored numbers, and the variable keeps its scale and all its marks. Real numbers are refused, as they are in a reading.

**Cost.** None.

**Test.** `test_stored_numbers_keep_their_scale_and_their_marks` in `tests/files/test_updates_in_place.py`.
