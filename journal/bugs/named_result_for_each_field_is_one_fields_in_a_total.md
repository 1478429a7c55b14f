# A named result for each field is one field's in a total

**Found by.** A check of a fix.

**Showed.** In a function that is given an index of one field, `let top = max[G](x); sum(x - top)` takes that field's maximum off all the fields. Written out, each field loses its own. 0.2.0 refused it.

**Cause.** By reading: the `let` holds the value of the tied field, and the total does not see that.

**Fix.** A total over the index's record refuses a name whose value took one field (`Symbol::takes`).

**Cost.** The formula must be written in place of the name.

**Test.** `test_one_field_or_all_is_not_guessed` in `tests/language/test_second_records.py`.
