# An error waited for a later, vast sweep

**Showed.** After `[R] y = 1000 div x` or `let n = 1000 div zero`, a sum over `0..10^15` ran on, and the division by zero was never reported.

**Cause.** A kernel's error is reported after the next round, and scalar code is scheduled only when something needs it.

**Fix.** Workers settle their traps before a sweep of over 2^28 indices a tile. Scalar code that can fail, and waits for no round, runs before a later sweep that is not over an array. An error within a sweep is still reported at its end, which is no later than the program would have got there without it.

**Cost.** One round before such a sweep.

**Test.** `tests/compiler/test_guards.py`: `test_nothing_outruns_an_error`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
