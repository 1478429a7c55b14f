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

## One reading of A in LSQR and LSMR
They are what most seismologists would call, and they got none of the main job's gains. `explain` showed three passes over the model and two readings of `A`: each vector was normalised in a pass of its own,
and the test for a norm that under- or overflows stood between the pass that takes `A' u` and the one that feeds `A v`.

Now both vectors are stored as they come, divided only by an estimate of `|A|`, and are normalised where they are next read. The solution's update is a trip late. So one pass does it all, and moves 48 bytes a cell for 72.
A leg costs one more product, and the last bits differ from before.

Milliseconds an iteration on the yardstick's matrices: 200 iterations with checkpoints, 32 processes of a somewhat disturbed Zen 3 EPYC, three runs in turn. These runs' answers were not checked.

| | Before | After |
|---|---|---|
| `lsqr` on `grid` | 12.7, 14.3, 15.1 | **8.6, 8.8, 9.7** |
| `lsqr` on `skew` | 4.4, 4.6, 5.0 | **2.9, 3.3, 3.4** |
| `lsmr` on `skew` | 4.4, 5.1, 6.3 | 3.4, 3.6, 4.4 |
| `lsqr` on `rays` | 10.4, 10.9, 12.0 | 9.9, 10.5, 12.9 |

**`rays` still reads `A` twice,** and takes nearly twice as long as the main job does. Its rows lie in clusters, so the pair to share a reading is `A v` and the next `A' u`, and the trip ends between them.
Ending it elsewhere parts the other pair. Both would need [the fused product](fused-normal-product.md) to reach across a loop's end, which is not built.

**What it costs.** Of 2,496 small problems at extreme scales, 11 came out worse than at 3fed95f2, or stopped for another reason. Eight have entries near the largest number, and a right side that hides their greatest singular value,
so that `|A|` is first underestimated 1e10 times: they stop without claiming an answer. Three in single precision pass their test with a less accurate one.
