# L-BFGS stopped far from the minimum

**Showed.** From (-120, 100) it said `converged` on Rosenbrock's function at a value of 123.

**Cause.** It compared the gradient only with the first, which a poor guess makes huge.

**Fix.** The value must also have settled: for three steps it is level, or so near zero that the gradient puts that zero close by; or no step helps. A test of the value's fall alone was tried, and stopped in the valley when a constant was added.

**Cost.** Some more evaluations, most at loose tolerances.

**Test.** `tests/library/test_minimise.py`: `test_a_poor_guess_does_not_loosen_the_test`.
