# A vast sweep overtook an `assert` in a function

**Showed.** After `let m = checked(n)`, a sum over `0..n` ran for ever, and the assertion of `checked` was never reported.

**Cause.** `Effects::asserts` knew only the `assert`s outside pure functions.

**Fix.** It knows those of any scalar statement.

**Cost.** None.

**Test.** `tests/compiler/test_guards.py`, `test_nothing_outruns_an_error`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
