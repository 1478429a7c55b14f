# Open: within an expression, `unchanged(x)` is `x` itself

**Showed.** In `y = unchanged(x) + bump()` it sees what `bump` does to `x`, and it keeps the border of `x`. A function of the user's that returns its argument does neither.

**Cause.** It is built in, so that a solver without a preconditioner copies nothing.

**Fix.** None yet; not tried. A copy would cost every solver one or two passes an iteration.

**Cost.** None.

**Test.** `tests/language/test_known_issues.py`, expected to fail.
