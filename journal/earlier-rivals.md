# The yardstick's earlier figures

These compare earlier builds of Tessel, [the MPI solver](../bench/yardstick/README.md) and PETSc.

The generator's values no longer repeat along a ray, and the rival has since gained one sweep an iteration on `grid` (0.8 of its former time) and
sliced products. Against it, with checkpoints on both sides, 32 processes of an AMD EPYC and six runs of 1,000 to 8,000 iterations, commit c15c021 takes:

| | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| Checkpoints | 1.07 (0.87-1.20) | 0.96 (0.84-1.15) | 0.70 (0.47-0.80) | 0.95 (0.81-1.02) | 0.91 (0.79-0.96) |
| None; answers not checked | 1.17 (0.98-1.42) | 0.85 (0.68-0.94) | 0.72 (0.60-0.75) | 0.87 (0.81-0.92) | |

The rest of this page is from the former rival.
Milliseconds an iteration, median (range) of 3 runs; Open MPI 4.1, one 32-core Xeon VM. **Its speed drifts by 2 x within minutes, so
take ratios only from alternating runs.** Runs were short: `--outer 1`, with `--inner` 200 for MPI and 50 for PETSc (60 and 20 on
1 process, where the shapes ran side by side); `latency` used `--outer 10` (PETSc 2). The share counts only 64 bytes a cell and 12 a
nonzero, against a triad of 13, 72 and 170 GB/s; `latency` runs from cache. Whole jobs at 32 took 56, 67, 1.5 and 36 s, in table order.

| Shape | Processes | MPI | MPI with checkpoints | PETSc | MPI's share of triad |
|---|---|---|---|---|---|
| `grid` | 1 | 97 (68-114) | 143 (94-201) | 590 (544-701) | 87% |
| `grid` | 8 | 26 (17-29) | 29 (21-35) | 131 (100-137) | 60% |
| `grid` | 32 | 11 (11-12) | 15 (14-21) | 47 (46-68) | 58% |
| `rays` | 1 | 75 (63-148) | 80 (51-95) | 219 (193-232) | 34% |
| `rays` | 8 | 21 (14-23) | 24 (14-26) | 78 (42-112) | 22% |
| `rays` | 32 | 7.4 (5.8-12) | 6.9 (6.9-12) | 35 (20-40) | 26% |
| `latency` | 1 | 0.89 (0.64-1.4) | 1.1 (0.73-1.7) | 8.8 (6.5-12) | 148% |
| `latency` | 8 | 0.20 (0.19-0.33) | 0.50 (0.44-0.57) | 0.97 (0.84-1.1) | 120% |
| `latency` | 32 | 0.25 (0.16-0.27) | 0.58 (0.44-0.61) | 1.1 (0.66-1.2) | 42% |
| `skew` | 1 | 59 (55-185) | 74 (57-172) | 222 (222-258) | 33% |
| `skew` | 8 | 13 (11-20) | 12 (8.9-16) | 47 (43-67) | 28% |
| `skew` | 32 | 5.8 (3.5-6.2) | 7.0 (4.5-7.6) | 22 (13-29) | 26% |
