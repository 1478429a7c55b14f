# What the fixes since 0.2.0 cost

Each bug's file has its own cost. The largest are [the saves of tiny members](interim-saves.md#cost), [reading a large table](tables-line-by-line.md), and [a diagonal loop under a border](bugs/diagonal_reads_its_own_stores_through_a_border.md).

## The main job
`versus.py --outer 2 --checkpoints --repeats 1 rays latency`, on 32 cores of an AMD EPYC, with 074b70fd and af9bf1b5 in turn. Each run had a fresh seed, and every answer was checked. The figures are Tessel's seconds, and in brackets its ratio to MPI.

| Pair | `rays`, 074b70fd | af9bf1b5 | `latency`, 074b70fd | af9bf1b5 |
|---|---|---|---|---|
| 1 | 2.91 (0.62) | 5.33 (1.18) | 0.30 (0.58) | 0.34 (0.64) |
| 2 | 2.85 (0.77) | 2.84 (0.68) | 0.28 (0.56) | 0.29 (0.57) |
| 3 | 4.04 (0.62) | 3.32 (0.82) | 0.33 (0.59) | 0.34 (0.61) |

The median of the two ratios' geometric mean rose from 0.61 to 0.71, which is outside the release's range. But other tenants disturbed the later commit's first run and the release's third, and the one quiet pair agrees.
So a cost is neither shown nor ruled out. These are 400 iterations of 8,000, and two shapes of four; the README's figures are still those of 0.2.0.
