# Weights beside fields of two ranks were refused

**Found by.** A check of a fix.

**Showed.** `[R] y *= (w, 2)` was refused if the fields differed in rank. No release had this.

**Cause.** Once [a formula was typed once](../names-and-fields-once.md), every field read the whole pair, and so read `w` at its own index.

**Fix.** Of a tuple that is shared out, each further field reads only its own item.

In `m + twice((a, 0))`, which failed likewise, the items go to the function one by one, if it takes them.

**Cost.** Such a formula is checked three times.

**Test.** `weights_of_two_ranks` and `weights_through_a_function` in `tests/language/test_records.py`.
