# L-BFGS stopped far from the minimum

**Showed.** From (-120, 100) it said `converged` on Rosenbrock's function at a value of 123.

**Cause.** It compared the gradient only with the first, which a poor guess makes huge.

**Fix.** The value must also have settled: for three steps, the gradient is too slight to change it over the size of x, or puts a zero of it close by. That test is looser once steps no longer help. A test of the value's fall alone was tried, and stopped in the valley when a constant was added.

**Cost.** Some more evaluations, most at loose tolerances.

**Test.** `tests/library/test_minimise.py`: `test_a_poor_guess_does_not_loosen_the_test`.

**Found by** the independent review of 7604032.
