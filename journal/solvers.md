# The solvers: preconditioners, GMRES and L-BFGS

**The problem.** A seismologist's inversion uses LSMR, a preconditioner, or a bounded quasi-Newton method, and needs to know why it stopped. The library had
`cg`, `bicgstab` and `lsqr`, and said only whether they had converged. All stay ordinary Tessel, so that they share rounds and are saved like any loop.

**A preconditioner must cost nothing when there is none.** On a 700 x 700 Laplacian, against the old solvers in alternating runs:

| The default preconditioner | `bicgstab` | `lsqr` |
|---|--:|--:|
| A Tessel function that returns its argument, and so copies it | 1.2 to 2.0 | 1.25 to 1.35 |
| The builtin `unchanged`, which *is* its argument | 0.99 to 1.06 | 0.9 to 1.1 |

The second needed the solvers never to name the preconditioned array, since `let` copies. So they add up their steps unpreconditioned, and apply the
preconditioner to the total once, at the end. Separate preconditioned solvers would have been as fast, and twice the text.

**Least squares** takes one symmetric P and solves for y in `x = guess + P y`, as geophysicists do. Damping then weighs y. To make it weigh x, the operator
would have to be stacked on an identity, at the cost of another array in every iteration, with or without a preconditioner.

**GMRES** orthogonalises by classical Gram-Schmidt, twice. The modified method takes a round for each array of the basis, ten on average; this takes
the same few rounds however many there are. Its basis is one array of layers, so an iteration reads only the layers that it has.

**L-BFGS with bounds** is not SciPy's L-BFGS-B, whose search for a Cauchy point sorts the breakpoints of all the unknowns and walks them in turn. It runs the
two loops over the free unknowns and projects the line search. On Rosenbrock's valley under four sets of bounds, the tests hold it to SciPy's minimum and to
1.5 times SciPy's evaluations. It takes about twice `memory` rounds an iteration, which an objective that simulates waves will not notice.

*A wrong guess:* near a minimum the value's fall drowns in rounding, so the search also accepts a step whose slope has flattened. At first it accepted any
step within that noise, and with a gradient of the wrong sign it crept uphill for 2,000 iterations. Now it says that it has stalled.
