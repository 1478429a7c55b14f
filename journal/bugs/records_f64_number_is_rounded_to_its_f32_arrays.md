# A record's `f64` number was rounded to its `f32` arrays

**Found by.** A search.

**Showed.** Passed for `x: [R] T`, an origin time lost 50 s. No release had this.

**Cause.** The number became a parameter of type `T`, and a single value does not widen arrays.

**Fix.** A number among a record's fields counts as its arrays do.

**Cost.** Those arrays are converted.

**Test.** `wider_number` in `tests/language/test_second_records.py`.
