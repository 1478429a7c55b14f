# A sweep as a pipeline of stages

This overturns rules 3 and 5 of [fusion.md](fusion.md), where a sweep had at most a "lead" and a body.

## The problem
The rival came to make one pass over the grid and one round an iteration, moving 48 bytes a cell where Tessel moved 64. Against it `grid` took
1.11 (1.05-1.16) without checkpoints: 400 iterations, 32 processes of an EPYC, three alternating pairs at 8e27372. One pass needs three things in a row,
each reading the one before at a shift: `p = r + beta p`, then `r -= alpha (A^T w u + R p)`, then `r . R r`. The second cannot be computed on ghosts, since
`A^T w u` is known only to its owner. Staggered wave codes have the same shape: velocities, then stresses.

## The design
Tasks with a dependence at a nonzero distance go in different stages. The distances give each stage how far *ahead* of the block it runs, which is loop skewing.
At a tile's edge a reader needs another tile's new values. If their producer is element-wise and has few inputs, it also runs on the ghosts, as the lead did.
Otherwise the reader leaves a *seam*, and finishes it after the pass, when the halo has come. Seams grow along a chain, and also protect what an earlier
seam has yet to read. A stage that has columns (a product, a key, an ordered reduction) must follow the blocks themselves, so it fixes the origin and may have no seam.

## Keeping the bits
A sum in a stage with a seam takes its elements in another order than a sweep of its own would. Fusion may change no bit. These were weighed by counting, not built:

| Option | Cost on `grid`, with tiles of 64 x 32 x 256 |
|---|---|
| A state for each block, and whole blocks put off until the halo comes | A block is 8 rows, so 26% of the grid is read again, not 4.7% |
| Every sum that reads at a shift takes its seams last, fused or not | `r . R p` needs no seam, and would read `r` and seven points of `p` again on 9% of the cells |
| Guess before fusion which sums will need seams | The guess must see through temporaries, so it is most of fusion over again |
| **The scheduler decides, and `--no-fusion` copies its decision** | Nothing at run time |

So a reduction's skew and seams are part of its grouping, chosen once from the program. `--no-fusion` compiles the fused program too, and gives each sum the
same boxes in a sweep of its own. That keeps the rule of bits, but it makes the comparison blind to a mistake in the boxes themselves, which both sides would share.
`tests/random/test_pipelines.py` therefore also compares integer chains with NumPy, on grids large enough to have several strips.

## The main job
The one-pass form needs `A r` and `A p`, summed afresh, where the other needs only `A p`. That is a good trade where the grid outweighs the rays and a bad one
elsewhere, so the program has both loops around one `step`, and chooses by the sizes, as the rival does. Carrying `A p` from trip to trip as `A r + beta A p` would
need one loop and one product, but it changes the recurrence, which the yardstick forbids. The compiler cannot choose either, since the two forms round differently.

Two things were needed besides the pipeline:
- The scheduler ran `p = r + beta p` at once, before the transposed product was fed, so the update of `r` could not join it. A sweep now waits if one that could
  join it is held back only by other work.
- Waiting for the seam's halo and then sending the products made two dependent steps. The products now start first.

## Measured
The elastic wave of `bench/everyday` on one core of a busy EPYC; best and worst of two alternating runs, in seconds of solving.

| Twin | Pipeline | Two sweeps | Pipeline, strips of 4,096 cells | Strips of 2,048 | No prefetching |
|---|---|---|---|---|---|
| 1.46-1.81 | 1.73-1.75 | 2.13-2.28 | 1.87-1.92 | 2.10-2.15 | 2.00 |

The wrong guess was that a pipeline of thirteen arrays would need narrower strips to stay in the second-level cache. Narrower was worse each time.

On `grid` at one process the one-pass form was at first no faster than two passes (1.70-1.77 s against 1.55-1.62, for 30 iterations), because it reads the operator
three times, and its stages take turns to wait for memory. [the-main-job.md](the-main-job.md) has the figures at 32 processes.

## Prefetching for the lead
The lead, `p = r + beta p`, took a fifth of `grid` at one process, all of it waiting for memory, and the next stage then prefetched `r` and `p`, which were in cache already. That stage now prefetches the lead's *next block* instead.
Median ms an iteration at one process of a Zen 3 EPYC, in turn; the second table row is what we kept, but for useless prefetches that later stages still make.

| | Three runs | Two, on another host |
|---|---|---|
| Before | 61 | |
| **For the lead** | 53 | 52 |
| And the next panel of the operator | 53 | |
| And blocks of 1,024; of 512 | | 55; 63 |
| And strips of 8,192; of 4,096 | | 53; 53 |
| The rival (mean) | 44 | 48 |

As landed it solves in 0.86 (0.86-0.88) of the former time. At 32 processes, where memory is the limit, nothing changed. What remains over the rival is that products, the search for NaNs and the last sum each read the block again.

## Not built
A temporary that passes between stages was stored whole, until it got [a window](replay.md). Borders that repeat elements, and strided regions, end a pipeline.
