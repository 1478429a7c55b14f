# Open: a named result for each field is one field's in a total

**Found by.** A check of a fix.

**Showed.** In a function that is given an index of one field, `let top = max[G](x); sum(x - top)` takes that field's maximum off all the fields. Written out, each field loses its own. 0.2.0 refused it.

**Cause.** By reading: the `let` holds the value of the tied field, and the total does not see that.

**Not fixed.** Nothing was tried. The name already knows what it took of the field (`Symbol::takes`), so `fold_all_fields` could refuse it.

**Test.** `test_right_or_refused` in `tests/language/test_second_records.py`, expected to fail.
