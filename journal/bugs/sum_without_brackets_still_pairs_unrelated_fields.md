# Open: a sum without brackets still pairs unrelated fields

**Found by.** A check of [a fix](sum_over_other_generic_pairs_unrelated_fields.md).

**Showed.** `[i in R] y = sum(x[i] * data)` gives each field of `x` one part of `data`, which lies over other regions. 0.2.0 failed on the program that showed it.

**Cause.** That fix compares the index's regions with those in the reduction's brackets, and here there are none.

**Not fixed.** Nothing more was tried. The regions that the reduction adopts would have to stand in for the brackets.

**Test.** `test_right_or_refused` in `tests/language/test_second_records.py`, expected to fail.
