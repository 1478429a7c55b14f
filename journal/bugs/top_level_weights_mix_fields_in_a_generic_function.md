# Top-level weights mix fields in a generic function (open)

**Found by.** A check of a fix.

**Showed.** `[i in R] y = up_to(w, i)` adds the fields of `w` together if that is a top-level record. So did 0.2.0.

**Cause.** By reading: `has_field` does not see that the generic region is that of `w`.

**Fix.** **Not fixed,** and nothing was tried.

**Cost.** None yet.

**Test.** In `tests/language/test_top_level_weights.py`, expected to fail.
