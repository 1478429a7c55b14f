# Reductions inside, beside and along short lines

**Problem.** Half of users' reductions are their own, and few are a plain sum over a long row. Ten new programs (`bench/everyday/programs/declared`) were
written with their twins before any was timed, and had a geometric mean of 2.0. With five of [the twenty](twenty-more-programs.md) they showed four general causes.
Figures are Tessel's time on one process over the twin's, with AVX2 kernels, as medians of three alternating runs on a shared machine. They vary by a third.

| Cause | Mechanism | Program | Before | After |
|---|---|---|--:|--:|
| A short line paid for starting and combining eight lanes, or ran scalar | Eight lines go side by side, one to a lane | `class_evidence` | 2.8 | 0.9 |
| | | `locate_events` | 6.4 | 4.4 |
| An inner reduction was stored for every index of the outer one | It is computed a block at a time, into a column | `nearest_neighbours` | 6.7 | 1.0 |
| | | `beam_power` | 2.0 | 1.4 |
| | | `k_means` | 2.3 | 1.7 |
| Each reduction in a formula had a pass of its own | Those along the same lines become one, with a tuple for its state | `bootstrap_ratio` | 5.0 | 2.1 |
| | | `kernel_smoother` | 1.25 | 0.7 |
| Columns were read in strips, which the hardware does not prefetch; a branch stayed scalar | Prefetch the next call's rows; a compiler flag (below) | `loudest_shots` | 2.4 | 0.9 |

`nearest_neighbours` went from 11.7 times its twin's memory to 0.3, and `beam_power` from 3.5 to 0.3. A mask on the indices now also bounds a line:
`sum[j where abs(i - j) <= 100]` over 60,000 points took 0.53 s, and takes under 0.01.

## One inside another
- *A function with a loop for each element* needed only lowering. But it is scalar, and `beam_power`'s twin is not.
- *Writing the inner one out*, as [windows](window-sums.md) are, needs its length when compiling. In natural programs that is a `param`.
- *Kept:* one sweep over all the dimensions, the inner ones first. The inner kernel is the ordinary one for lines across rows, so no new loop was written.

No tile may then cut an inner line, which would be ruinous for ten stations and a year of samples. So both versions are emitted, and the sizes choose:
the inner results are stored if they are under half of some array that they come from. An operand that the inner loop would read with a stride is
transposed first, which halved `nearest_neighbours`. Only two levels fuse, and only if the outer reduction looks nothing up itself.

## One table for many keys
The hashed and the partitioned table became one (2b06401). It keeps the elements, sorts them by bin, and accumulates in their order, whatever the state's size.
Sorting only the elements' numbers took 4.5 to 7 ns an element, since their keys were then read at a stride that used few cache sets. Moving the offsets
themselves (5d81c7d) takes about 3. At 32 processes, delivering and reading the histogram is 5% of the `latency` shape.

## GCC again
| What it did | Cure |
|---|---|
| Would not if-convert a branch in which a local array's life ends | `-fstack-reuse=none`. It was [wrongly blamed](numpy-oracle.md#twenty-thousand-on-one-build) for a wrong answer, and is back |
| Gave each of two sums a loop of its own, and computed their common subscript in each | `-fno-tree-loop-distribution` |
| Made four branches of a saturating `int(x)` | One test of the magnitude. GCC then took `f64(int(x))` for `trunc(x)` again, which a test caught; a term that is always 0 hides it |

## What did not help
- **A large state as an operand of the loop**, taking eight elements at a time, was slower than columns: 0.37 s against 0.28 for `markov_transitions`, 0.59 against 0.43
  for `running_covariance`. So whole reductions keep three ways: lanes, a test on whole vectors, and columns.
- Long scans side by side: three times slower, because of the strided stores. Prefetching for short lines (2793982), and a transpose of its own for AVX-512: under 10%, so both went.
- Hiding the lanes from GCC's alias analysis in a type of their own kept them in registers, and changed nothing that we could measure.

We looked for more to delete by turning each path off. All of these stay, since without them the time was:

| Path | Times |
|---|--:|
| Moving work from `accumulate` into the inputs (`histogram`) | 8 to 12 |
| Writing out a 3 x 3 window | 2.4 |
| Skipping the tree for integer states (the main job's histogram) | 1.9 to 2.5 |
| Making `top_k`'s test inside the loop | 1.4 to 1.5 |
| An aligned copy of a dense state (`running_covariance`) | 1.2 |

**A wrong answer.** Lines side by side wanted kernels to know that an operand has no step along a dimension that its subscripts ignore. That was untrue of
copies made cell by cell, such as a diagonal's. The oracle found it twice in 300 programs, after the hand-written tests had passed.

## Still slow
`locate_events` uses the library's variance, which does twice the twin's arithmetic, on strided loads. `markov_transitions` (2.0) and `folded_stack` fill a column and then read it,
where the twin overlaps the two. `largest_per_cell` (1.7 to 2.3) sorts elements that its mask leaves out. `sta_lta` took 2.7 times the memory, [which was copies for its shifts](short-rows-and-long-shifts.md).

On a quiet 32-core Zen 3, `bench/reductions.py -n 32` gives a geometric mean of 0.76 (0.74-0.78) of MPI's time at 1,000 values, and 0.98 (0.95-1.02) at a million, in
three runs. Only the longest run at a million has a median above 1.1: 1.14 (1.00-1.16). Its twin counts runs in words of 64 bits.
