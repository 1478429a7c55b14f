# Predicting one saved array from the others

**Problem.** On `grid` the workers stand for each save, which takes what the disk needs: 151 ms for 754 MB, of which all but 2 are writing. So only fewer bytes can help.
`m`, `r` and `p` each take 57 bits a value under [any predictor that looks at one of them](the-steps-of-a-save.md#fewer-bytes-on-grid). But `r = A^T(w e) - R m`, except for rounding.

## The options
Bits a value are means over the 120 full saves of all 40 passes of `latency`, in NumPy. A pass of `grid` takes about 2,250 ms, and has three full saves.

| | Bits, for 57 | Of a full save | Of `grid`'s time, by arithmetic |
|---|---|---|---|
| `m` from the last save | 46.0 | -6% | -1.3%, for a copy of `m` in memory and a chain of saves |
| `r` from the statement that initialised it, as [the removed guess](fewer-bytes-a-save.md#the-distance-from-a-guess) had it | 24.2 | -19% | -2.8% net of 8 ms for its sweep; -3.9% if that ran while the disk is busy |
| `m` from `r`, by solving that statement for the next plane | 8.3 | -28% | -5.7%, but no compiler of ours can invert a statement, and the march crosses tiles |
| **The same within a tile, without the product, with fitted coefficients** | About 27, with the tiles' faces | -17% | -3.4% |

Rays cross only 14% of the cells of `grid` and `latency`. In the others the relation is a plain stencil between two saved arrays, and least squares on 256 cells finds it to the last digit:
6.004, five times -1, and 1 / 0.3 for `r`. The fit knows nothing of the program. So it also found what the guess could not have known: when [the update of `m` is put off](deferred-updates.md), the stencil of `p` joins in, times alpha.

It has none of the faults for which the guess was removed. A snapshot stays local, restoring runs no kernel and needs no spare array, and a reader of checkpoints needs only `add_predictions`.
Predictions are sums of products in a fixed order, in the default rounding and with subnormals kept, and one that is not finite counts as 0. The true elements' checksum is checked on restoring.

**What it cannot do.** It gains nothing where the coefficients vary from cell to cell, where the stencil is wider than a star of radius 1, on `f32`, or where a source term that is not saved covers most cells, as in the crowded tiles of `skew`.
The guess would serve those. It also failed on white noise with a sparse source four times as large as the stencil's sum. It predicts one array in a tile, from at most four.
A failed search costs a few milliseconds, and the next waits for four times as many saved bytes.

## Wrong guesses
Plain reweighted least squares found the relation only in tiles with few rays. A ray makes a spike in `m`, so its cells are extreme in the columns too, and draw the fit to themselves.
The share of samples, from 32 tiles, in which a twin in NumPy found it within 24 rounds, with 384 cells:

| Solving for | Rows scaled to one leverage | `latency` | `grid` | `skew` |
|---|---|---|---|---|
| The predicted element | No | 0.54 | 0.31 | 0 |
| | In every round | 0.79 | 0.70 | 0 |
| The centre of the star | No | 0.96 | 0.77 | 0.31 |
| | At the start | 1.00 | 0.88 | 0.15 |
| | **In every round** | 1.00 | 1.00 | 0.02 |

With one width for each eight differences, one ray would widen seven groups in ten. So packing has a new way, which keeps a block's wide words apart. It also serves any sparse field.

## What it gains, by itself
`grid`, 32 processes on two simulated machines of an EPYC, stopping every 50 iterations. Passes with and without took turns within one run, five of each, while the host withheld 2% of the time.

| | Without | With |
|---|---|---|
| A full save, ms | 154 | 131 |
| An iteration with its share of saves, ms: least and median | 11.39, 11.74 | 10.79, 11.05 |

That is **0.94 to 0.95**. The saves alone account for 0.97, so part may be noise. On `latency`, whose tiles are about 10 cells thick, the mean save of the first passes fell from 4.9 MB to 4.3.
On a quiet host an iteration there took 279 microseconds for 292 when stopping every 50. **With saves hidden every 25 it took 282 for 269:** the fit and the differences cost the workers 0.3 ms a save, and the disk was not the limit.
