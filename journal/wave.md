# The wave example against a hand-written twin

`bench/wave/versus.py` alternates `examples/wave.tsl` with `wave_mpi.cpp` (padded arrays, face
exchanges, one `omp simd` loop nest, `-O3 -march=native`, so it may fuse multiply-adds and Tessel may
not) and compares their energies. The target is 1.1.

Tessel over MPI on a quiet 32-core AMD EPYC, median and range of three pairs:

| Grid | Processes | At 21d50f1 |
|---|---|---|
| 256^3 | 1 | 0.95 (0.93 to 1.18) |
| 256^3 | 32 | 1.06 (1.04 to 1.08) |
| 512^3 | 32 | 1.02 (0.96 to 1.12) |
| 128^3 | 1 | 1.02 (0.91 to 1.13) |
| 128^3 | 32 | 1.32 (1.13 to 1.43) |

At 21d50f1 the profile put 22% of the time in `other[nx / 2, ny / 2, 4] += ...`, nearly all of it
waiting: the update of one element was lowered as a scatter, which every process must join. It is now
a store by the element's owner.

**Short rows.** One process with a tile of that size (16 x 32 x 128) was still 1.05 to 1.18 x the twin. The stencil had 20
operands, each with steps of its own, so 20 pointers were moved through the stack at every row of eight vectors. The points of a
wide stencil now follow one pointer at fixed distances (d68a192). Copies of other shapes may break that, and the kernel then
takes its block a row at a time; making the runtime promise equal steps would have cost copies that ghosts now spare. Best of six
alternating runs on a very busy Xeon: 0.068 s before, 0.063 s after.

The same EPYC, at f6d3f52. Its host was taking time from it: the virtual processors waited 11 to 51 s in each batch on 32.

| Grid | Processes | Steps | Pairs | Tessel over MPI |
|---|---|---|---|---|
| 128^3 | 1 | 200 | 5 | 0.91 (0.63 to 0.98) |
| 256^3 | 1 | 40 | 3 | 0.97 (0.96 to 0.98) |
| 256^3 | 32 | 200 | 5 | 0.88 (0.76 to 0.94) |
| 512^3 | 32 | 60 | 3 | 0.94 (0.80 to 1.06) |
| 128^3 | 32 | 200 | 11 | 1.05 (0.60 to 5.81) |
| 128^3 | 32 | 2,000 | 7 | 1.27 (0.61 to 3.08) |

The last two rows measure the host: Tessel was busy for 0.07 s of a run of 0.25 to 0.49 s. An earlier batch, at d68a192 and as
noisy, gave 1.45 (0.57 to 2.67) and 1.00 (0.71 to 1.02) for them.

Two wrong measurements came first:
- **Subnormal numbers.** Starting from exact zeros, the twin took 0.74 s on 128^3 for 100 steps; with a
  background of 1e-15 it takes 0.24 s. Both sides would have been timing the processor's slow path.
  The example then set that background. Now both sides flush subnormals instead: see subnormals.md.
- **Unequal spans.** The first ratio, 1.7 at 256^3, set Tessel's `solve_s`, which includes making the
  earth (1.0 s of 2.9), against the twin's loop alone. Both now time the same work.
