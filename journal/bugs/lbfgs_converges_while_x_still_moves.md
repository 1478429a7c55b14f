# `lbfgs` said `converged` while `x` was still moving

**Showed.** On a quadratic with its minimum at 1, it converged at 4e83 from a guess of 1e100, and 2 away at a condition of 1e15.

**Cause.** Any distance under 1e-16 of the guess counted as nothing. And `x` did not have to be at rest if the gradient put a zero of the value close by, as a steep wall does.

**Fix.** `x` must always be at rest for eight steps, and the guess's size counts as at most 1.

**Cost.** About eight more iterations if the least value is zero (a quarter more over 288 small problems, whose outcomes did not change); more if `x` tends to zero from a large guess. A gradient cannot rule out a valley that is steeper still.

**Test.** `test_neither_a_vast_guess_nor_a_steep_valley_passes_for_the_minimum` in `tests/library/test_minimise.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
