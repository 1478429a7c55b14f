# A function with `let` of a region could not be called for each element

**Showed.** `let Inner = shrink(Line, 1)` in a function of `let`s was refused with `not-a-value` if the arguments differed by element. With `region` for `let` it ran. Likewise a `reshape` under `if ... then` was refused with `conditional-call`.

**Cause.** Writing the function out in place took each `let` for a value, and its failure was reported.

**Fix.** Such a function is called for each element instead (`inline_call` in `front/check/inlining.cpp`).

**Cost.** None.

**Test.** `tests/language/functions/let_of_a_region.tsl`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
