# Trading cores: built, and not kept

**Problem.** A sweep's slowest worker takes 1.3 to 1.4 times the mean on `skew`, `grid` and `rays`. [It stays the slowest for a whole run](fine-blocks.md#how-we-knew), but is another in the next.
So processors differ, and so do tiles. Giving the heaviest tile the fastest processor needs no shared arrays, and changes no bit.

## The design
It is commit 98c411e5. Each worker notes in shared memory how long it has been busy. A few times a second the first worker of a machine fits each time as a worker's weight times a core's slowness,
and has the busiest trade cores with whoever leaves both fastest. Each trade tells the two factors apart a little more. Both sides move at the end of one iteration, and never to another NUMA node.
In a unit test with spreads of 15%, eight such steps take the busiest worker from over 1.25 times the best match to under 1.08.

## Numbers
32 processes as two simulated machines, on Zen 3 EPYC virtual machines. Time with trading, over without:

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| No checkpoints; medians of four runs in shuffled order | 0.97 | 0.97 | | 0.98, 1.02 |
| The second half of one run over its first quarter; five runs, on a disturbed host | 0.91-1.03 | 0.95-1.21 | 0.85-0.98, with no control | 0.92-1.22; without trading 0.95-1.10 |
| **With checkpoints;** three runs each | 0.99 | 1.00 | 1.04 | 0.96 |

In the last row the runs of one variant differed by a tenth or more. We had reckoned on a tenth of a sweep, and the slowest sweep fell by 3% at most.

## Why it lost
We did not find out. Our guess is that a processor is slow because of what its neighbours do: when the hyperthread beside it gets a heavier tile, it becomes the slow one. The model has no term for that.
A gain of 0 to 3% does not pay for 200 lines. It might on machines whose cores really differ, which we do not have.
