# Literals for two `f32` arrays became `f64`

**Found by.** A check of a fix.

**Showed.** `(a, b) *= (0.1, 0.7)` multiplied in `f64`, which changed last bits. No release had this.

**Cause.** The values were copied before any store, and a copy of a literal does not adapt.

**Fix.** A literal is assigned as it is written.

**Cost.** None.

**Test.** `tests/language/test_records.py`.
