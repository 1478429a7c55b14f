# Fewer bytes a save

This overturns the end of [checkpoint-speed.md](checkpoint-speed.md), which found nothing to leave out of the main job's state.
[what-checkpoints-cost.md](what-checkpoints-cost.md) has later figures.

## The problem
If a save takes S and an iteration t, promise 3 makes an iteration take at least `max(t, min(S / 25, t + S / 50))`. On a slow disk only the bytes matter.
`grid` wrote three vectors at each save, and a history of wavefields was written whole at each, so its cost was quadratic.

## Only what changed
A tile now logs the *boxes* that were written between saves (`dense/changes.h`), and each box is a piece that stays on the disk. Fixed chunks of memory would have been simpler,
but a history with time as its last dimension touches every chunk at every step. Boxes that overlap, as in a ring buffer, are replaced by one when they reach 1.5 times their hull.

Unchanged data used to be rewritten at every 32nd save, in case a copy had rotted. That alone is quadratic for a history. It still is rewritten then if that adds an eighth or less, and otherwise every hour.

## Where least is live
At the end of a pass the main job needs only `m`. But the inner loop's last trip ended its iteration *inside* that loop, where `r` and `p` are live. Now that trip leaves the end of its iteration to the
outer loop, and the pacer aims at the ends of passes, supposing that each is as long as the last. It gives that up if such saves turn out no smaller. One save in four then has a third of the bytes.

## The distance from a guess
**This has since been removed,** because [it could not be restored on every processor](bugs/nan_makes_a_checkpoint_unreadable_elsewhere.md).

Conjugate gradients keep `r = A^T(w e) - R m` but for rounding. Bits a value, in NumPy on `latency`, at every 50th of 8,000 iterations:

| Stored as | First pass | 20th | 40th |
|---|---|---|---|
| Packed doubles | 57 | 57 | 57 |
| `r`, from that formula | 12-22 | 22-27 | 26-31 |
| `e`, from `t - A m` | 7 | 12 | 12 |
| `m`, from the save before | 64-49 | 45-42 | 41-39 |

The last would spare another 7% of a save, but needs a second copy of `m` in memory and a chain of saves to restore. It was not built.

The guess could have been new syntax. It need not be: **the statement that gave the array its value before the loop is the guess**, if it is a difference. Nothing is proved, since a distance is exact whatever the guess.
So the library's solvers and users' own gain without a word; a power of two, by which `cg` scales its residual, is found from a sample.

A save runs the guess as a procedure of its own, which the main loop's passes never see. Saves fall at different iterations in each run, so it must leave no trace:
- It is only stencils and products, reads only live arrays and constant scalars, and so settles no layout.
- If it fails, on a NaN say, the error is dropped and the array saved as it is.
- Restoring computes it again, perhaps on other processes, and relies on the rule of bits. A checksum of the true values would make a breach of that loud.

A guess costs about half an iteration, which on `rays` is more than the whole save. So the workers time it, against the bytes spared at 2 GB/s a machine ([a fifth of that time](what-checkpoints-cost.md#where-skew-goes), if saves are hidden anyway), and try one that does not pay ever more seldom.
That makes a snapshot collective, which [errors-and-snapshots.md](errors-and-snapshots.md) had avoided. All workers already took it at one iteration. Only arrays of `f64` and `c128` are guessed.

## Measured
`bench/checkpoints.py`, 32 processes on two simulated machines of a quiet 32-core EPYC; 7082ab7 and 2af5e83 in turn, three runs of each, median and range. 1,200 iterations, and 8,000 on `latency`.
Results with and without checkpoints were compared byte for byte.

| | `grid` | `skew` | `rays` | `latency` |
|---|---|---|---|---|
| On over off, before | 1.31 (1.28-1.34) | 1.09 (0.93-1.10) | 1.02 (0.99-1.07) | 1.31 (1.29-1.40) |
| After | 1.21 (1.18-1.21) | 1.09 (1.00-1.13) | 0.99 (0.95-1.07) | 1.33 (1.30-1.36) |
| GB written, before and after | 28.4 (23.4-31.3), 20.3 | 3.06, 2.18 | 0.45, 0.42 | 3.62, 2.37 |
| MB a save | 731, 507 | 99, 69 | 17, 16 | 11.8, 8.8 |
| Slowest 1% of iterations, ms: off, before, after | 29, 162, 95 | 12, 19, 20 | 19, 18, 21 | 1.2, 2.2, 2.5 |

That disk is fast enough to hide a save of `grid`, and the pacer spends part of the gain on saving more often. What is left there is probably the memory traffic of the copies. `latency` waits for syncs, not for bytes.



Three more pairs of 2,400 iterations of `grid`, at fbe2ccb, gave 1.14, 1.19, and 1.81 while the host took 120 processor-seconds away. They made 80, 68 and 58 saves of 500 MB. **So the aim of 1.15 on `grid` is not met.**

**Nor is that of 1.5 for `wavefield_history`.** With a plate of 2000 x 2000, 12,000 steps and every 48th kept, it took 5.8 (5.7-6.3) times as long with checkpoints on 32 processes, and 3.5 (3.2-3.7) on 8.
But the disk forbids it. The job writes 14.3 GB, which is each layer once and the field at each of 243 saves, twice over. That adds 5.4 s, where four streams of `dd` into new files, timed after each run, would need 6.2 to 7.0.

Floats are now packed to 28 bits, which a unit test shows on values that change sign. I expected that to help the history, and it changed nothing: a field so smooth already passed for doubles, at 57 bits a pair.

Of eleven ways to fill a history of 105 MB, two were still quadratic: from both ends (1,165 MB written, where 210 would do), since all the writes between two saves made one box, and by a scatter (1,544 MB).
Now up to eight boxes are open at once, and a scatter marks the smallest box around its targets in each tile, whichever dimension is time.
A `+=` with so many terms that it goes by a keyed reduction is confined to one layer in each dimension whose subscript is a scalar. If all its subscripts vary, it still marks the whole array,
which then has at most 16 elements for each term. Finding the keys' bounds first would cost every histogram a pass and a round. A guess needs memory for one more array.

## Several disks
`--scratch` may be repeated. A copy is then striped over the disks, with links beside its first file, so that nothing which reads a copy had to change. It is tested for what it stores and survives.
Its speed is not measured: no machine at hand had two disks.
