# Generated product kernels, and matrices built in loops

This overturns the hand-written kernels and the codings of repeated values in [sparse-formats.md](sparse-formats.md).
Its round trip, and the loss on `rays`, are overturned by [fused-normal-product.md](fused-normal-product.md).

## The problem
Products were compiled into the runtime, for sums of `f32` or `f64`, one vector at a time. Any other type, reduction or mask took a slower path.
A store into a sparse array sorted it again, so a matrix built in a loop cost a sort for each trip.

## What we chose
- **One loop nest, any arithmetic.** `base/kernel/spmv.h` walks a panel, and `emit/products.cpp` generates what happens at a nonzero. So a product
  takes any types, commutative reduction, mask and scaling, and up to 8 vectors abreast. The intrinsics went.
- **The round trip is generated too.** Any elementwise step between `A p` and `A^T u` runs while the panel is in cache.
- **Stores wait** (`data/sparse/updates`), and are sorted once, when the array is next read.
- **The value dictionary and factors went.** They paid only while the yardstick's generator repeated values.

## Options not taken
- *`A` and its transpose both in slices, so that products only gather.* Not built. On the EPYC `rays` is 281 MB and memory gives 106 GB/s, so
  reading it twice takes 5.3 ms of the 5.9 that the target allows, and it doubles the memory. Where the matrix fits in cache it may still win.
- *Lists for every statement that is not a product.* That would delete traversals, but lists cost ten to a hundred products where traversals cost
  one to three. We did not measure again. So a sparse statement still runs as a product, a traversal, a list or a matrix product.

## Measured
32-core EPYC (Zen 3), 1000 iterations without checkpoints, seconds, ours / MPI in alternating pairs. Only the last row's answers were checked.

| | `rays` | `skew` |
|---|---|---|
| Hand-written (`884b755`), one pair | 6.7 / 7.8 | 3.9 / 4.9 |
| Generated (`6fe2de4`, before a rebase), another host | 8.4 / 8.6, 8.0 / 8.4, 9.0 / 9.9 | 4.3 / 5.1, 4.2 / 5.4, 4.7 / 5.7 |
| The same with `A` in `f32` | 6.7 to 7.1 | |
| Generated, with the prefetching below (`af43dfa`) | 6.9 / 9.4, 6.4 / 7.2, 6.8 / 7.7 | 3.5 / 4.2, 3.5 / 4.1, 3.3 / 4.1 |

The medians are 0.89 and 0.84, so the target of 0.7 is missed: generating the kernels gained generality, not speed. Eight members on `rays` took 3.3 times one. The twelve everyday programs took 1.5 times their twins
(geometric mean, one process; `ray_matrix` and `amplitude_histogram` 2.9), in at most twice the memory. Replanning a changed operator costs about 55 products.

**On `rays` it lost speed.** Run in turn on one Zen 3 EPYC, three times, 400 iterations at 32 processes took 2.17 s (2.06-2.22) of solving at 8e27372 and 2.67 (2.57-2.72)
at 34eb7cb; with checkpoints, 2.42 (2.38-2.73) and 3.32 (3.19-3.45). Answers were not checked. The profile puts the loss in the round trip, which by hand went a row at a time.

| Tried, over 200 iterations | Time over today's on Zen 3, three runs | On an EPYC with AVX-512, four runs |
|---|---|---|
| Panels of 256 nonzeros, with plain prefetching | 0.82-0.93 | 1.00-1.15 (`skew` 0.94-0.98) |
| Panels of 1,024, likewise | 0.88-1.04 | |
| Panels of 512 | 0.83-1.04 | |
| Tuned for Zen 3; no SLP vectoriser; `-O2` | 0.87-1.04; 0.89-1.07; 1.00-1.15 | |
| Panels of 8,192 | 0.89-1.08 | |

Small panels help one processor and hurt the other, and a panel's size fixes the order of sums, so it cannot follow the processor. Nothing was changed. The next design
to try is one generated kernel that takes a line, the step between and the transposed line together.

## Wrong guesses
- **Going round a whole panel, rather than a row, lost** on `rays`: memory stands idle during the second reading. Now each reading prefetches
  half of the next panel. On the busy Xeon that took an iteration from 18.3 to 15.8 ms, against 16.5 by hand. Smaller panels were slower.
- GCC adds a panel's first slot to every index unless the pointer is made opaque: a third more instructions.
- GCC 12 miscompiles the masked tail of a dense complex line (its bug 114375).
- A product's scales are operands that fusion and delayed swaps must know of. Each gave a wrong answer that the NumPy oracle found.
