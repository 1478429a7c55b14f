# A solver for the main job

**The problem.** `examples/tomography.tsl` owes part of its speed to two regroupings that no compiler may make, since they change bits: p.q is summed before q exists, and
on a large grid the next p.q is a parabola in beta. Written as in a textbook, the job took 1.12 of MPI's time on `grid` and 1.13 on `skew`, against 0.73 and 0.76. A user who did not know the algebra could not get that speed.

**The choice.** `cgls` in `stdlib/normal_equations.tsl`, written in Tessel, with the same legs and true residuals as `cg`. `bench/tomography_library.tsl` is the main job through it, and passes the yardstick's checker.
Its two loops have the example's rounds and passes, and a test holds them to that. No change to the compiler was needed.

| Question | Options | Why |
|---|---|---|
| What `watch` gets | The norm alone, as in the other solvers; or also `x` and the misfit | The convergence test is reductions of those two arrays. Through a closure they would be the caller's, which change only at the end |
| Which form | Always two rounds; always one; by the sizes | The one-round form reads A once more. It is taken when `x` is over eight times `b`, which gives the example's choice in all four shapes (1,523, 378, 18 and 0.9). A function shows no count of nonzeros. The threshold was not tuned |
| The penalty | A symmetric half stencil, as the example's `roughness`; or `regularise` alone | One function cannot disagree with itself. It costs three more loads a cell in one sum |
| Staying out of the null space | The example's fixed `1e-24 * gamma`; or the best measured `x` | The best `x` is one more array, in memory and in some saves, but holds for any guess and type |

**What went wrong first.**
- The count came in the step's record. The histogram's `if done % 50 == 0` then seemed to wait for the round, so the update of `m` was no longer put off, and the histogram took a round of its own. The count is now a variable and an argument by itself.
  A record is one variable to the passes, and users can meet the same cliff.
- The record had the step's length in place of r.r before it. The checker wants that number to the bit.
- With `tolerance = 0` on a matrix of rank 3, steps that followed rounding left 6e-9 in the null space, where the best residual cannot see it. A leg now ends at eight roundings of |A' W b|.

**Not built.** A preconditioner.

**`lsqr` and `lsmr`** read a matrix once a step if it is placed by columns, since one pass takes A'u and feeds A v. One that is placed by rows needs A v and then A'u in the same step, so they now keep A'u for the next step if A has at least half as many rows as columns.
No bit changes, but the solver's loop is compiled twice. On `rays` at 32 processes a step of `lsqr` takes 4.1 ms (3.7-4.6) for 6.4 (6.05-7.0), in six alternating runs: **0.64**. `lsmr` was not timed.

## Measured
Tessel's time over MPI's, as the median (range) of three runs of 800 iterations, with every answer checked. [The main job after 0.3.0](the-main-job-after-0.3.0.md) has the method and each run.

|  | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| Textbook, on 0.3.0 | 1.08 (1.06-1.13) | 0.81 (0.75-0.85) | 0.76 (0.70-0.77) | 1.00 (0.98-1.06) | 0.90 |
| `cgls`, on 9a84a792 | 0.79 (0.75-0.84) | 0.88 (0.82-0.93) | 1.14 (1.10-1.14) | 0.89 (0.65-0.94) | 0.92 |

**The target, 0.8 or less in every shape, is missed.** Only `grid` meets it, and one of its three runs does not. `cgls` gains on the two shapes where the textbook was slow, and loses on the other two; each of its medians is outside the textbook's range. The mean is no better.
The rows differ in commit as well as in program, and the example's own ratio on `latency` and `skew` got worse between those commits. So the loss on `latency` (0.69 to 0.81 s, against 0.46 to 0.50) may not all be the solver's.

**Why it lost on `latency`.** Much of it was probably not the solver. Each of those runs had new parameters, so it [tried its reductions' laws](laws-by-default.md) again, for about 0.15 s of its 0.7; 0.3.0 had no such check. That verdict is now kept by the values that the steps read,
and a start with new parameters takes 0.06 to 0.09 s of processor time, for about 0.2. The solver itself has the example's passes and rounds. It costs 0.03 s more to check, about a dozen more rounds in each pass, and a seam on both sides for its whole stencil; on one process it took 1.2 of the example's time.

**Again, at c12419bd,** which holds others' work too: `versus.py --outer 4 --checkpoints --repeats 1` on seeds 710 to 712, on a quiet machine, with every answer checked. Seconds are Tessel's over MPI's.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| Runs | 10.18 / 12.38, 9.95 / 12.73, 9.78 / 12.46 | 5.08 / 6.94, 5.19 / 6.94, 5.24 / 7.05 | 0.55 / 0.59, 0.54 / 0.60, 0.72 / 0.80 | 3.71 / 4.59, 3.37 / 4.08, 4.46 / 4.90 |
| Median (range) | 0.78 (0.78-0.82) | 0.74 (0.73-0.75) | **0.90** (0.90-0.93) | **0.83** (0.81-0.91) |

`latency` and `skew` still miss 0.8. The next things to try are the rounds at each leg's two ends, and the saving of `best`.
