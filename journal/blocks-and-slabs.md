# Blocks and slabs

**Problem.** Generated code, the reduction library and the sparse library must all meet an element while it
is in cache, without knowing one another. And a reduction's grouping may depend on nothing but its tile: not
on what it was fused with, on threads, or on the direction of a sweep.

**Design.** A tile's box has one canonical cut, into blocks of at most 2,048 elements, with whole rows where
they fit. Stages pass columns of that length. From rank 3 on, blocks are walked in strips of about 16,384
elements a plane, so that a stencil finds its neighbouring planes in L2. A slab is 32 blocks: lanes are opened
and closed for each, and slabs' states combine in order, so threads may take slabs in any order and a sweep may
start at the end where the last one stopped. The order is monotone in every dimension, which is what lets a
store run ahead of the stencil that reads it.

## What each choice is worth
Each was switched off, or changed, by a temporary option. The figures are the time of the sweeps over that with
the defaults, as *median / best* of 13 shuffled runs (21 for `latency`) on one process of a Xeon. **The machine
was very busy** (load near 100 on 32 cores). The first row compares the defaults with themselves, and shows how
little the rest can be trusted: a difference under 25% means nothing.

| | wave, 128 x 256 x 256 | wave, 200^3 | `grid` | `latency` |
|---|---|---|---|---|
| No change | 0.91 / 1.03 | 1.28 / 1.16 | 1.20 / 1.12 | 0.76 / 0.99 |
| No huge pages | 1.02 / 1.27 | 2.04 / 1.18 | 1.13 / 1.26 | 0.97 / 1.00 |
| No strips | 1.17 / 0.92 | 1.56 / 1.30 | 1.28 / 1.17 | |
| Never backwards | | | 1.03 / 0.98 | 0.90 / 1.06 |
| Starts not staggered | 0.90 / 0.75 | 1.02 / 1.02 | 1.23 / 1.01 | 0.91 / 0.98 |
| Rows not aligned | 0.76 / 0.77 | 1.48 / 1.08 | 1.14 / 1.00 | 0.78 / 1.00 |
| Blocks of 8,192 | 1.04 / 0.98 | 1.26 / 1.01 | | |
| Blocks of 512 | 0.66 / 0.58 | 1.14 / 1.12 | | |

Huge pages helped the large cases in every batch. Strips probably help. Going backwards, staggering and
alignment have shown no gain; they rest on reasoning alone, and should be timed on a quiet machine and removed
if they still show none. (Going backwards has since [shown none on `skew`](what-checkpoints-cost.md#where-skew-goes) on a quiet EPYC. It has not been timed on a Xeon, and is still there.)

**Unexplained.** With rows of 256 floats the wave was faster with blocks of 512 in every batch (medians of 0.59
to 0.90), and with unaligned rows too (0.76 to 0.96), though the smaller blocks visit the same addresses in the
same order. The time lies in the same few loads. Rows of 200 show no such thing. A hardware prefetcher is the
suspect; the virtual machine had no counters to ask. A sweep without columns or reductions could cut its blocks
finer and change no bit, so this is the first thing to try for more speed there.

## Two small things
- Building a block's box word by word and then copying it whole made the processor wait for all the last
  kernel's stores: one such load had 91% of the samples in `Blocks::operator[]`, which had 10% of a stencil's.
  Bounds are now written straight into the kernel's argument (df5e78e). The function left the profile, but the
  stencil gained only 4% in the median of six pairs, which is within the noise: most of that wait was owed anyway.
- A stage that takes blocks one after another into a tile's state (a lead, a product's vector, a keyed
  reduction, one not in lanes) keeps its tile on one thread. For those, `--threads` needs more tiles than processes.
