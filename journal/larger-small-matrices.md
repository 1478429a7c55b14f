# Larger small matrices, and a preconditioner for `lbfgs`

**The problem.** The library's matrices were written for a few rows. `cholesky` of 3,000 took 8.4 to 9.0 s, and `symmetric_eigen` of 200 took 4.6 to 9.1.

Calling LAPACK was ruled out, since its bits depend on the processor. Both stay in Tessel, and keep their old code for few rows.

| | Change | One process, three runs on a loaded machine | SciPy on four threads, measured earlier |
|---|---|---|---|
| `cholesky` | Panels of 16 rows, four columns at a time. No bit changes | 0.69, 0.81, 0.69 s | 0.10 to 0.17 |
| `symmetric_eigen` | Reflections and QL above 32 rows, on whole rows. It loses Jacobi's accuracy for the least eigenvalues | 0.015, 0.057, 0.028 s | 0.004 to 0.006 |

Tessel's times include filling the matrix. The target was five times SciPy's, and these runs lie on both sides of it. Debian's SciPy, run in turn with them, took about 5 s and 0.02.
A later check, again under load, was within the target: `cholesky` 0.64 to 0.72 s against 0.17 to 0.31, and `symmetric_eigen` 0.011 to 0.016 against 0.005 to 0.021. That was three runs of each, a minute apart, with conda-forge's SciPy on four threads.

`lbfgs` scales its preconditioner by the newest pair, as it did the identity. That scale is the old one times a ratio, which is exactly 1 without a preconditioner. It costs one more round an iteration.

The other small gaps of that list are in [seeing-inside-an-each.md](seeing-inside-an-each.md).
