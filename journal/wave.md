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
a store by the element's owner; the table has not been measured again since.

Two wrong measurements came first:
- **Subnormal numbers.** Starting from exact zeros, the twin took 0.74 s on 128^3 for 100 steps; with a
  background of 1e-15 it takes 0.24 s. Both sides would have been timing the processor's slow path.
  Tessel keeps IEEE arithmetic, so the example sets the background and says why.
- **Unequal spans.** The first ratio, 1.7 at 256^3, set Tessel's `solve_s`, which includes making the
  earth (1.0 s of 2.9), against the twin's loop alone. Both now time the same work.
