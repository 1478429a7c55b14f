# `lbfgs` said `converged` too soon if the value had a large constant in it

**Showed.** Rosenbrock's function plus 1e6, from (-120, 100), converged at x = -0.007 and not 1.

**Cause.** From a poor guess the test of the gradient means little, and the second test compared the gradient with the whole value.

**Fix.** Unless the value tends to zero, eight steps in a row must also have left `x` nearly where it was. Three and five were too few for constants of 1e12 and 1e16.

**Cost.** Up to eight more iterations.

**Test.** `tests/library/test_minimise.py`: `test_a_constant_in_the_value_does_not_loosen_the_test`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
