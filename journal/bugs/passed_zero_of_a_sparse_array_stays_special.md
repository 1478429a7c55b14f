# A zero of a `sparse` array stayed special in a function that was written out in place

**Showed.** With `fn times(a: f64, i: int) = a * x[i]` and an infinity in `x`, `times(S[i], i)` gave 0 for each element, but NaN when it was called once. So did a `let` in the function, and a product with its result. The other way round, `f(S[0]) * inf` was NaN only if `f` read an array.

**Cause.** Whether a factor names an element of `S` was judged from the checked tree, in which formulas or variables stand for parameters and calls.

**Fix.** The checker marks those with `as_plain` or `as_sparse` where the verdict would change (`front/tree/sparseness.h`). Marks outside products are dropped, and patterns see through the rest, so vast arrays are still visited only at their nonzeros.

**Cost.** Such a product must now look for NaNs and infinities in its other factor, and runs as a query, not as an operator.

**Test.** `tests/language/test_calls.py`: `test_a_factor_names_a_sparse_array_only_as_it_is_written`, `test_a_vast_array_is_still_passed_only_at_its_nonzeros`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
