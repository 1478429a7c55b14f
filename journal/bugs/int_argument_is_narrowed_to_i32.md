# An `int` argument was narrowed to `i32`

**Showed.** `x[i] * by`, with `by: int` given as 10000, multiplied in 32 bits when called for each element. So did `int(10000) * x` and a block's
`let`. An argument of 0 made a guarded `div` a mistake.

**Cause.** Whether a number adapts, or is a constant, was judged from the tree, in which names are replaced by their formulas.

**Fix.** `Expr::source` records that a value was named or passed. `check_entity` sets it for every name and call, and arithmetic on literals carries
it on.

**Cost.** `size(v)`, `rank(R)` and a generic length are now `int`s beside an `i32`.

**Test.** `tests/language/functions/passed_numbers_keep_their_types.tsl`.

**Found by** the independent review of 7604032.
