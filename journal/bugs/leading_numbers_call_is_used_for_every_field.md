# A leading number's call was used for every field

**Found by.** A search.

**Showed.** If a record's first field was a number, `f(m - 1, i)` gave that number's result everywhere. No release had this.

**Cause.** `x[i]` of a number dropped its index, so [the first field's call was shared](tied_call_of_a_formula_gives_every_field_the_firsts_value.md).

**Fix.** As there.

**Cost.** None.

**Test.** The kind `number_fields` of `tests/random/same_meaning.py`.
