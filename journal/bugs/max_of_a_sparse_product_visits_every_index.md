# Open: the maximum of a sparse product visits every index

**Showed.** `[i in R] y = max[j in R](A[i, j] * x[j])` takes time as n^2 once `x` has a negative number and `y` is printed or written. From a million rows it is refused for lack of memory.
So are `min`, `max_at` and `top_k`. No answer is wrong.

**Cause.** `0 * x[j]` is then -0, which could be the result. `ReducePattern::find_background` needs one value at all the skipped zeros, so a negative factor is a hazard.

**Not fixed.** Three cures were thought through, and none was built.
- Ignore the signs. That gives 0 for -0 when all of `x` is negative, and storage must not change a result.
- Ignore them, and visit every index only if a result is zero. But any empty row gives one.
- Count each row's positive zeros by a second product. That is exact for `min` and `max`, but the compiler would have to know them by name, and `max_at` and `top_k` need more.

**Meanwhile** write `max[j in R](...) + 0`, which hides the sign.

**Test.** `tests/sparse/test_extremes_of_products.py`, which is expected to fail.

**Found by** a search.
