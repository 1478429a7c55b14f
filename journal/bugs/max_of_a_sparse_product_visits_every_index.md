# Partly open: the maximum of a sparse product visits every index

**Showed.** `[i in R] y = max[j in R](A[i, j] * x[j])` takes time as n^2 once `x` has a negative number and `y` is printed or written. From a million rows it is refused for lack of memory.
So are `min`, `max_at` and `top_k`. No answer is wrong.

**Cause.** `0 * x[j]` is then -0, which could be the result. `ReducePattern::find_background` needs one value at all the skipped zeros, so a negative factor is a hazard.

**Fix.** For any reduction to which order means nothing, a second query counts each result's skipped zeros of either sign, and gives it two runs (`query_of_signed_zeros`). That is exact, and knows no reduction by name, which had been thought necessary.
Two cures were rejected. Ignoring the signs gives 0 for -0. Visiting every index only if a result is zero fails on any empty row.

**Cost.** One more version of such a statement to compile. It lists the entries, so it is slower than with positive factors.

**Then** `max_at`, `min_at` and `top_k`, which need to know where each zero lies. They take 0 and -0 for a tie, so their indices do not depend on the signs. Those are found with the signs hidden,
and the input is computed again at each index that gave a zero (`store_picked_elements`). That does know the library's reductions by name.

**Then** `A * x[i] * x[j]`. A factor that is the same along a result's line only turns the signs over, so the zeros are counted without it (`take_sign_of_line`).

**Still open.** The sign of `A * (x[i] - x[j])` takes both indices to find, so `max` cannot count its zeros. Nor is there a way for a reduction of your own that sees `index`, or for a `top_k` of more than 64. Add `+ 0` to the input, which hides the sign.

**Test.** `tests/sparse/test_extremes_of_products.py`. Its case of a factor that follows both indices is expected to fail.

**Found by** a search.
