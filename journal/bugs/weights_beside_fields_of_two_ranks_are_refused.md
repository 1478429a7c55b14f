# Weights beside fields of two ranks were refused

**Found by.** A check of a fix.

**Showed.** `[R] y *= (w, 2)` was refused if the fields differed in rank. No release had this.

**Cause.** Once [a formula was typed once](../names-and-fields-once.md), every field read the whole pair, and so read `w` at its own index.

**Fix.** Of a tuple that is shared out, each further field reads only its own item.

**Cost.** `m + twice((a, 0))`, with a generic function of values, stays an error if the fields' regions differ. By the manual that is one array of pairs, over the region of `a`.
0.2.0 gave the function the pair for one field and an item for the other, which is right only if it works item by item.

**Test.** `weights_of_two_ranks` in `tests/language/test_records.py`.
