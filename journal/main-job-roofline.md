# The main job's kernels against the hardware

**Problem.** `skew` took 0.96 of MPI's time, and had taken 0.84 before the last round's fixes. We wanted to know what its products could gain, before building one kernel for all three.

Unless said otherwise: 32 processes on a Zen 3 EPYC virtual machine, three runs of each variant in turn, of 400 to 800 iterations. Times by kernel are from `perf`, in microseconds for a tile and an iteration.

## The machine has sixteen cores
Its 32 processors are hyperthreads. A loop of dependent additions keeps its 3.2 GHz when all run, but loops that fill a core take twice as long. Nanoseconds a nonzero, with the matrix in cache:

| Slots that the loop picks from | 1,024 | 16,384 | 65,536 |
|---|---|---|---|
| Gathering 8 bytes: alone; all 32 | 0.31; 0.54 | 0.60; 0.96 | 0.75; 1.09 |
| Adding to 8 bytes | 0.47; 0.85 | 0.82; 1.50 | 1.06; 1.3-2.0 |
| Adding to 16 bytes | 0.52; 1.06 | 0.93; 1.35 | 1.20; 2.10 |

Loading four indices as one word, loading them a step early, and loading all eight sums before storing any, each changed these by a tenth or less. On Zen 5 the hardware's gather took 0.63 ns, and eight plain loads 0.25.

## The floors
| | `grid` | `rays` | `skew`, two rounds |
|---|---|---|---|
| MB that the kernels move | 850 | 276 | 355 |
| Their time, ms | 7.2 | 2.5-2.9 | 2.2 |
| GB/s; a triad gets 104-114, and the L3 caches hold about 100 MB | 118 | 95-110 | 160 |
| The iteration on one machine, ms | 9.6-10.4 | 4.8-5.2 | 3.6-3.7 |

**So the kernels are at the speed of memory in all three,** and what one of them is spared, the others take. The rest is exchange and waiting, while the memory stands idle.

## The regression
It was [the fix that multiplies `A * w * u` as written](bugs/regrouped_product_underflows_unseen.md). Both factors then travel, and each nonzero picks 16 bytes from a list twice as large.
We found it in the kernel's code, and did not bisect. On Zen 5 the transposed product took 400 us for 314, and its fetch 93 for 52.

| Option | |
|---|---|
| Regroup again | Undoes the fix |
| Keep `w` in the slots, since it seldom changes | Spares the fetch but not the kernel, which is two thirds of the loss. Not built |
| Store `A * w` | A second copy of the matrix, and no shared reading. Not built |
| **Write `A * (w * u)` in the example,** as the yardstick defines the job and as the rival computes it | 4.05, 3.58 and 3.43 ms, for 5.51, 3.99 and 3.90: **0.88** (0.74-0.90) |

That is a change of the program and no mechanism: the textbook form still pays. `explain` now says so of any such product.

## One reading of A for all three products
The one-sweep loop already has that: a block's nonzeros are in cache for the second kernel, and `A r` and `A p` share a 16-byte update. On `skew` it gained nothing, [until blocks were made smaller](fine-blocks.md).

| `skew`, ms an iteration | One sweep, with [`m` put off](deferred-updates.md) | Two rounds |
|---|---|---|
| One machine | 3.88, 3.66, 3.38 | 4.05, 3.58, 3.43 |
| Two, with checkpoints | 4.48, 4.12, 4.13 | 3.86, 3.88, 3.89 |
| Kernels of the products, us | 830 + 680 | 864 + 751 |

The second kernel waits for no memory, but takes 2 ns a nonzero all the same, as the first table says it must among 20,000 to 70,000 slots. And the exchange has half as many bytes again.
The tile under the busiest station has a slot for each of its 73,000 rays, four times the mean, and was the slowest in five runs of six.
On `rays` that loop takes 11.3-12.0 ms, against 5.2-6.2. **So the example keeps both loops.**

The prototype in plain C++, run in turn with that loop on one machine, spent 1.7-1.9 ms in its sweep of `skew` where we spend about 2.2: 560 us for our 790 in the first product, and 600 for 690 in the second.
On `grid` both sweeps took 6.0 ms.

## What gained
A panel's line heads and first indices lie before the point at which its loops begin to prefetch. Asking for them first took the first product from 630, 563 and 566 us to 525, 500 and 495 on `grid`.
On `skew` the two took 0.90, 0.97 and 0.87 of their time, and the iteration 0.91, 0.92 and 1.00. On `grid` the iteration took 0.93, 0.99 and 1.03, which is noise.

## What gained nothing
The trials are commits a5b1ffb8 (the first two rows), a36c9b46 (`rays`) and 2a293b5e (slots as weights).

| Tried | With over without |
|---|---|
| `skew`: number a tile's slots so that rays with like ends are neighbours, and sort each line by slot | Kernels 1.00-1.01 on Zen 5. On Zen 3 the second took 0.95, in a disturbed run |
| `skew`: indices loaded as words; the sums prefetched four steps ahead | 0.99; 0.98, one run each |
| `skew`: the second kernel prefetches the next block's nonzeros, 24 or 96 KB ahead | 1.08 (0.94-1.14); 1.11 (0.98-1.17) |
| `grid`: the same, 24 KB ahead | 1.00 (0.99-1.04) |
| `rays`: a slot's element and its sum in one cache line, with a pass before and after to lay them so | The kernel 1.16 (1.06-1.16). Prefetching on the way back too: 1.12 (1.11-1.17) |
| `skew`: lines of up to 63 or 255 nonzeros in SELL, for 23 | 1.00 (0.93-1.06); 1.00 (0.89-1.10) |
| A long line's four sums kept in registers | `skew` 0.99 (0.92-1.03); the kernel of `rays` 1.03 (1.02-1.04) |
| `skew`: a slot weighs 4 nonzeros in the layout, and a cell 1.7. By those prices the fullest tile fell from 1.38 times the mean to 1.09 | One sweep 0.99 (0.91-1.12); two rounds 1.01 (0.95-1.13) |
| `grid`: a cell weighs 1 nonzero, as the kernels' times suggest, and not 4 | 1.01 (0.98-1.03) |

We had expected most from the first, since the hottest cells have lines of thousands of nonzeros, and then from the weights. With them another tile was the slowest in each run, and as far from the mean.
[Lending cores](lending-cores.md) found the same: a worker that waits leaves its memory and its half of a core to the others. So taking blocks from a late worker is unlikely to pay on a quiet machine, and was not built.

## The textbook form
It moves 72 bytes a cell on `grid`, where the rival moves 48: 24 to make `p`, 8 for `p . q`, and 40 for the updates. `q` is already recomputed and never stored. Three passes are forced, because `q` needs all of `A p`, and `alpha` all of `q`.
Moving the store of `p` to a later pass, or the update of `m` to an earlier one, only moves bytes between them. The least that we found is about 64, if the first pass read only cells that have nonzeros.
At the speed of memory that is 1.3 times the rival's sweeps, so it can reach 0.9 only where checkpoints weigh much.
