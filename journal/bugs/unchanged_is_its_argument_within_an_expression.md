# Within an expression, `unchanged(x)` was `x` itself

**Showed.** In `y = unchanged(x) + bump()` it saw what `bump` did to `x`. It also kept the border of `x`, and the word `sparse`.

**Cause.** It is built in, so that a solver without a preconditioner copies nothing.

**Fix.** It gives a copy, as any function does. Only where the library calls it is the copy left out, since the solvers cannot tell.

**Cost.** That copy, in a solver of the user's own that takes `unchanged`.

**Test.** `tests/language/test_calls.py`: `test_unchanged_gives_a_copy_within_an_expression`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
