# A sum without brackets still pairs unrelated fields

**Found by.** A check of [a fix](sum_over_other_generic_pairs_unrelated_fields.md).

**Showed.** `[i in R] y = sum(x[i] * data)` gives each field of `x` one part of `data`, which lies over other regions. 0.2.0 failed on the program that showed it.

**Cause.** That fix compares the index's regions with those in the reduction's brackets, and here there are none.

**Fix.** Without brackets, the records that the inputs read whole are compared with the indices in force, and an unrelated one is refused.

**Cost.** The element must be taken out of the sum, as with brackets.

**Test.** `test_one_field_or_all_is_not_guessed` in `tests/language/test_second_records.py`.
