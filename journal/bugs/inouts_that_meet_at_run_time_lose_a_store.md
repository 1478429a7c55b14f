# Two `inout` arguments that met at run time lost a store

**Showed.** `move(stock[i], stock[j])` with `i == j`, and `[i in 0..3] flow(x[i], x[i + 1])`, silently kept only one of the two changes.

**Cause.** Only subscripts that were evidently equal counted as two names; the others were copied back from left to right.

**Fix.** Where a later target may overlap an earlier one that the call has changed, the program stops unless that one still holds its result afterwards.
So `swap(v[i], v[i])` still works.

**Cost.** Two comparisons for each such call; under a prefix, an `any` over the region.

**Test.** `tests/language/errors/inouts_are_one_element.tsl`, `tests/language/errors/inouts_of_two_indices_are_one_element.tsl`,
`tests/language/functions/inouts_that_may_be_one_element.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
