# A sum under a band's mask was refused

**Showed.** `[i in R, j in R where i == j] A = sum[k in 0..3](x[i, k] * x[j, k])` asked for 8 TB.

**Cause.** The sums were first put in a dense array over the whole space.

**Fix.** If the target is sparse and large, a mask that follows the indices alone is listed first, and the statement runs over that list.

**Cost.** Such a statement is compiled in one more version, and a mask that picks many indices is evaluated once in vain. The sums may round differently than they did.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_formula_is_visited_only_within_its_bounds`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
