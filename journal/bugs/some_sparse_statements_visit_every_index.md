# A few statements on vast sparse arrays visited every index

**Showed.** With a million rows, and matrices that are not declared `sparse`, as at 320a77c5. No value is wrong.
- A bound whose subscript calls a function that can fail, as in `where j == p[checked(p[i])]`, does not end. (`p[p[p[i]]]` was listed too, wrongly: it takes 8 s for each million rows.)
- `A * exp(x[i] - x[j])` is refused for memory, though its zeros stay zeros.
- So is `A + (if j == p[i] then 1 else 0)`. With `A * f64(i != j)` for `A`, it does not end.
- `sum[k in R where k != j](A[i, k] * S[k, j] * q[k])` with a NaN in `q` fills its result, but runs on instead of being refused.

**Cause.** These are what four fixes leave. [A bound is stored](gathered_bound_visits_every_index.md) only if its checks are short and can be made without failing. [An `exp` has a bound](sparse_times_exp_of_a_distance_is_refused.md) only if its operand has an evident sign.
[A band joins a pattern](sparse_plus_a_diagonal_or_band_is_refused.md) only if it names no array; why a masked term beside it runs on was not traced. [A NaN under a mask](masked_product_of_three_visits_every_index.md) is looked for at every index that the mask follows.

**Fix.**
- A bound that every index reads is stored even if it can fail, since its error is then the program's.
- An `exp` is also finite if its operand is small: in an `f64`, below 256 for each side of a difference.
- A band may read bounds from arrays. What already has a pattern is not made a band: `i != j` had been, and that was why the masked term ran on.
- Over more than 2^38 indices, a NaN that the mask might leave out is taken to count, so the statement is refused for memory.

**Cost.** In that last case, a program whose mask does leave the NaN out is refused, where it would have ended after hours. `exp(x[i] - x[j])` of larger `x` is still refused.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_these_too_skip_their_zeros` and `test_a_nan_that_fills_a_vast_masked_product_is_refused`.

**Found by** a tester of those fixes.
