# What the fixes since 0.2.0 cost

Each bug's file has its own cost. The largest are [the saves of tiny members](interim-saves.md#cost), [reading a large table](tables-line-by-line.md), and [a diagonal loop under a border](bugs/diagonal_reads_its_own_stores_through_a_border.md).

## The main job
`versus.py --outer 4 --checkpoints --repeats 1`, on 32 cores of an AMD EPYC, with 074b70fd and ca8cfe90 in turn. That is 800 iterations of 8,000. Each run had a fresh seed, and every answer was checked. The figures are Tessel's seconds, and in brackets its ratio to MPI.

| Run | Commit | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|---|
| 1 | 074b70fd | 9.07 (0.67) | 5.59 (0.74) | 0.42 (0.66) | 3.55 (0.75) | 0.71 |
| 2 | ca8cfe90 | 9.62 (0.68) | 5.52 (0.73) | 0.42 (0.72) | 3.09 (0.74) | 0.72 |
| 3 | 074b70fd | 10.12 (0.78) | 7.66 (0.99) | 0.47 (0.70) | 4.22 (0.84) | 0.82 |
| 4 | ca8cfe90 | 11.21 (0.74) | 4.81 (0.74) | 0.42 (0.68) | 3.10 (0.70) | 0.71 |
| 5 | 074b70fd | 9.14 (0.71) | 4.97 (0.77) | 0.37 (0.64) | 3.33 (0.85) | 0.74 |
| 6 | ca8cfe90 | 9.56 (0.76) | 5.08 (0.74) | 0.41 (0.66) | 3.36 (0.73) | 0.72 |

The later commit's median lies inside the release's range, so these runs show no cost. The few fixes after ca8cfe90 were not timed.

## An earlier, disturbed measurement
`versus.py --outer 2 --checkpoints --repeats 1 rays latency`, on 32 cores of an AMD EPYC, with 074b70fd and af9bf1b5 in turn. Each run had a fresh seed, and every answer was checked. The figures are Tessel's seconds, and in brackets its ratio to MPI.

| Pair | `rays`, 074b70fd | af9bf1b5 | `latency`, 074b70fd | af9bf1b5 |
|---|---|---|---|---|
| 1 | 2.91 (0.62) | 5.33 (1.18) | 0.30 (0.58) | 0.34 (0.64) |
| 2 | 2.85 (0.77) | 2.84 (0.68) | 0.28 (0.56) | 0.29 (0.57) |
| 3 | 4.04 (0.62) | 3.32 (0.82) | 0.33 (0.59) | 0.34 (0.61) |

The median of the two ratios' geometric mean rose from 0.61 to 0.71, which is outside the release's range. But other tenants disturbed the later commit's first run and the release's third, and the one quiet pair agrees.
So it neither showed a cost nor ruled one out. These are 400 iterations of 8,000, and two shapes of four.
