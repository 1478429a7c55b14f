# How a tile stores and multiplies its nonzeros

The formats remain. The kernels and the codings of repeated values are overturned by [generated-sparse-kernels.md](generated-sparse-kernels.md).

**Problem.** The rival's products take 10 to 16 bytes a nonzero, twice an iteration. Ours must be faster, with the same bits
on every processor. The two test machines disagree about what is slow. The EPYC (Zen 3, quiet) gets 65 to 90 GB/s from memory and is
bound by it. The Xeon (Emerald Rapids, busy) holds all of `rays` in its L3, streams it in 0.7 ms, and is bound by gathers and scatters.

## Formats
Lines are sorted into four formats, panel by panel (`kernels.h`): *bands* with one index for 8 nonzeros, *groups* of 8 short lines
abreast without padding, long *singles* (dense if their indices are consecutive), and *points*. Indices have 16 bits wherever a
panel's slots span 65,536 or less. Only non-empty lines are stored. Without repeated values, the yardstick's shapes took 10.2 to 12.4 bytes a nonzero.

Candidates for the long lines, in a small separate program on the clustered tiles of `rays`, Xeon, mean ms a thread for both products:

| | Thin rays | Fat rays |
|---|---|---|
| Gather, then gather and scatter | 0.74 | 0.48 |
| Scalar, with indices loaded ahead of the stores | 0.71 | 0.45 |
| x and y interleaved, loaded in pairs | 0.80 | 0.59 |
| Masks over 8 consecutive slots, numbered in 2 x 2 x 2 bricks | 1.01 | 0.47 |

**We expected runs along z to pay**, as masks or run codes. A thin ray fills only 1.4 to 1.6 of 8 lanes and a fat one 2.5 to 3.2, where
3.2 breaks even. Filed by cell, with the rays reordered by similarity, it is 1.5 to 1.7 on `rays`. Nothing of this reached the tree.

Scalar code first measured 1.6 times slower than gathers. It caught up once a step's indices were loaded before its stores,
which suggests that these machines do not let a load pass a store of unknown address. In the end scalar pairs beat the scatter
instruction even on the Xeon (`skew`'s forward product, one process: 11.0 ms against 13.3), so AVX-512 is kept for gathers, masked tails and look-ups.
On the EPYC the AVX2 lanes are no faster than the portable ones (5.0 against 4.9 ms an iteration); on the Xeon they gain about 7%.

`grid` has one nonzero in most touched cells, and groups cost it 1.5 ns a nonzero even in cache. A flat loop over points measured 0.6 alone, but in
place it gained only a fifth of the forward product and nothing of the transposed one (`06c8fb6`).

## The round trip
For whole rows in clusters, `u = A p` and `A^T (w u)` are done together while the row is in L1. The second product's messages still
wait for its own `Multiply`, and updates happen in the same order either way, so using the round trip changes no bit.
On the EPYC it moved the matrix at the memory's full speed (268 MB in 4.2 ms), and the iteration was still only 0.93 of the rival's.
We had expected 0.5. The exchange of 2.6 million slots each way and the waiting for the slowest tile took the rest.

## Repeated values
Values are 8 of the 10 bytes, and many matrices repeat them: graphs, constant coefficients, rays sampled in equal steps. In `rays`, 96% of nonzeros are in rows with
at most 16 distinct values. Two lossless codings are chosen by counts (`repeats.h`):
- A long line with at most 16 values stores them once, and 4 bits a nonzero. No bit of any result changes.
- For nonzeros at home, each distinct pair of a slot and a value becomes a *factor*, if there are 5 nonzeros to a pair. The
  vector is multiplied by the factors once, and the panels are a pattern of ones that stores no values.

| EPYC, ms an iteration, two runs | Plain values | Repeats stored once | Bytes a nonzero | MPI |
|---|---|---|---|---|
| `rays` | 5.5, 5.7 | 5.0, 5.0 | 3.9 | 7.3, 7.1 |
| `skew` | 3.6, 3.2 | 2.8, 2.5 | 4.0 | 4.1, 3.5 |
| `grid` | 13.9, 13.2 | 13.5, 12.5 | 4.3 | 13.2, 12.4 |
| `latency` | 0.108, 0.100 | 0.110, 0.108 | | 0.108, 0.101 |

**This gain depends on the data.** The yardstick's generator samples rays in equal steps. A tracer that computes exact path lengths
repeats nothing, and gets the first column. The switches for these comparisons are in `d1d8a8f`, and went in `05c0583`.

Factors were first stored as panels of points. Loops of their own, which write in order and leave the zeros for next time, took 5 to 8% off `skew`'s
products (Xeon, one process, samples of a profile).

## Strips
NAS CG B tied with PETSc: each tile touches all 75,000 columns, so its indices had 32 bits, and both sides read 12 bytes a nonzero at the memory's speed. Long lines are now cut
into strips of at most 65,536 columns. We expected narrower strips, which fit the L2 cache, to be better still; they were no different.

| EPYC, ms, two runs | Uncut | 2 strips | 3 strips |
|---|---|---|---|
| A x | 1.98, 2.00 | 1.65, 1.79 | 1.75, 1.74 |
| A^T x | 2.11, 2.11 | 1.63, 1.77 | 1.71, 1.79 |

## Against PETSc
`bench/sparse/versus_petsc.py`, EPYC, 32 processes; Tessel's time over PETSc's, median (range) of three alternating pairs:

| | Band of 11 | NAS CG B | Power-law graph | `skew` |
|---|---|---|---|---|
| A x | 0.54 (0.44-0.67) | 0.81 (0.80-0.84) | 0.77 (0.75-0.86) | 0.21 (0.17-0.22) |
| A^T x | 0.50 (0.48-0.61) | 0.79 (0.76-0.82) | 0.77 (0.72-0.84) | 0.13 (0.12-0.15) |

Two changes were made for bands. A tile's own
part of the vector is packed straight into its slots, and the transposed product takes one diagonal across 16 bands before the next, since a
load that overlaps a recent store stalls.

## Past 32 bits
`bench/sparse/past_32_bits.py` got exact answers for both products with 2.15 billion `f32` nonzeros (8 processes, 100 s, nearly
all of it set-up, 5.6 GB a process) and with a stored vector of 4.4 billion cells (6 processes, 10 s), both on the busy Xeon.
