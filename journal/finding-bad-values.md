# Finding bad values

**Problem.** A NaN showed only in the result, and a function that ran for each element could not print.

| Option | Verdict |
|---|---|
| The processor's trap for invalid operations | Kernels compute both sides of a choice and blend them, and the solvers divide first and test afterwards. Both would trap falsely |
| A check around each operation, or each stored value | Lowering finds sparse products and keyed updates by their shape, so a checked one would visit every index |
| Kernels append lines to a buffer | A kernel may run twice, for ghosts, or not at all if its result is dead. The lines would depend on fusion and tiles |
| **A reduction before the statement, in the checked tree** | Chosen for both. The statement is untouched, the order is that of any noncommutative reduction, and the interpreter needs nothing |

Only the last was built. Its price is that each formula is computed twice.

A function that prints has two twins. One counts its lines, and masks the reduction. The other gives up to 20 lines as a value, and runs only where the count is not zero.

**Left out.** Pure functions get no traps: testing `return f(n - 1) * x` first would double the work at each level. A function without a result still cannot be called for each element, even if it only prints.
