# A sum along a field's index used the first field's region

**Found by.** A search.

**Showed.** `[i in R] y = sum[i](taper(i) * max(x))` summed over the first field's region for every field. So did 0.2.0.

**Cause.** The sum has no free index, so [the first field's call was shared](tied_call_of_a_formula_gives_every_field_the_firsts_value.md).

**Fix.** As there. And the sum's own index belongs to the same field.

**Cost.** None.

**Test.** `along_the_index` in `tests/language/test_second_records.py`.
