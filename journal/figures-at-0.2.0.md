# Reductions, workflows and other programs at 0.2.0

Several figures had been taken on a loaded machine, or on programs that were tuned on afterwards. These were taken again on a Zen 3 EPYC of 32 processors (16 cores, AVX2) that ran nothing else of ours.
A figure is Tessel's time over its twin's, as the median of three alternating pairs, and every answer was checked. [The main job](the-main-job.md) has its own entry.

## Reductions against MPI
Small summaries had gone from 1.25 at 28a10065 to 1.74. Was that a regression? Both builds ran in turn, by `bench/reductions.py --summaries` on 32 processes, with seeds 410100 to 410102.
The processors waited 24, 16 and 6 s for their host, out of about 3,600.

| Geometric mean, in each round | Small | Large |
|---|---|---|
| Summaries, 50,000 and 2 million values a process, 28a10065 | 1.30, 1.50, 1.29 | |
| The same at c2b83d46 | **1.32, 1.48, 1.47** | **1.27, 1.17, 1.16** |
| Its microseconds over those of 28a10065 | 0.89, 1.03, 1.06 | |
| The main job's reductions, 1,000 and a million values, c2b83d46 | 0.80, 0.70, 0.84 | 1.02, 1.07, 1.06 |

So the 1.74 came from the host, and a loss of more than a few percent is ruled out. **The target of 1.1 is missed.** Each case, as *small at 28a10065, small now; large now*:

| | Whole | Rows | Columns | Keys |
|---|---|---|---|---|
| histogram | 1.27, 1.29; 1.07 | 1.22, 1.13; 1.35 | 2.62, 2.41; 1.05 | 2.39, 2.22; 1.09 |
| top16 | 1.12, 1.11; 0.99 | 1.16, 1.17; 1.02 | 0.42, 0.46; 0.99 | 0.85, 1.06; 1.01 |
| moments | 2.97, 3.76; 1.12 | 2.69, 3.18; 1.03 | 1.22, 1.21; 1.23 | 1.74, 1.63; 1.60 |
| longest_run | 2.45, 2.80; 1.10 | 2.31, 2.44; 1.08 | 0.69, 0.79; 1.19 | 1.46, 1.62; 1.40 |
| together | 1.61, 1.99; 2.25 | 1.22, 1.43; 1.36 | 0.43, 0.46; 1.03 | 1.24, 1.26; 1.90 |

The worst are the cheapest: 65 to 120 µs, where MPI takes about 30. We did not look for the cause.

## The parts of an inversion
`bench/workflows/versus.py --checkpoints` at c2b83d46, on the same seeds and a quiet host. Times are whole commands', and the work grows with the processes. The twins take 0.6 to 3 s.

| | 4 processes | 32 | Checkpoints on over off, 4 | 32 |
|---|---|---|---|---|
| Fast sweeping, 256² | **1.37, 1.45, 1.52** | **2.03, 2.05, 1.94** | 1.08, 1.05, 1.02 | 1.12, 1.08, 1.10 |
| Fast sweeping, 100³ | **1.60, 1.56, 1.55** | **1.89, 1.84, 1.71** | 0.99, 1.01, 1.02 | 0.97, 0.99, 1.02 |
| Rays and their operator, eight times after one solve | 0.70, 0.70, 0.67 | 0.93, 0.93, 1.01 | 1.06, 1.02, 0.96 | 0.93, 0.92, 0.99 |
| A gradient, with `each` | 1.16, 1.12, 1.10 | 1.09, 1.03, 1.07 | 1.02, 1.02, 1.01 | 1.04, 1.02, 0.92 |
| The same with `iterate` on its time loops (b8c29c9d) | | 1.11, 0.99, 0.99 | | **1.39, 1.31, 1.34** |
| All of `examples/travel_times.tsl` | | | 0.97, 1.06, 1.00 | 1.10, 1.06, 1.09 |

The targets were 1.3 and 1.1, and the misses are bold. The first three programs make fewer than ten iterations, so they have little to save.

On 32 processes, 256 sleeping members of tenfold lengths kept the workers 91, 92 and 89% busy, against a target of 90%.
Each of 16 right-hand sides cost **0.58, 0.61 and 0.57** of one alone, against a third.

## Ten programs that nothing was tuned on
[The twenty](twenty-new-programs.md) have since guided changes to the compiler, so the group `surveys` was written from the manual, without `explain` or a profile. Its author had read the twenty's list of causes.
All ten were accepted and right as first written. This is their first timing, at a9e369d9 on a quiet host, two at a time on eight processors each. **The target of 1.3 is missed.**

| Program | 1 process over 1 thread | 8 over 8 (range) |
|---|--:|--:|
| `cooling_columns` | 0.52 | 0.82 (0.65-0.83) |
| `gravity_anomaly` | 1.05 | 1.44 (1.27-1.85) |
| `grid_soundings` | 1.43 | 1.54 (1.50-1.55) |
| `ground_radar` | 0.78 | 1.23 (1.14-1.35) |
| `ice_sheet` | 1.06 | 1.27 (0.81-1.36) |
| `pixel_trends` | 1.49 | 2.62 (2.57-2.64) |
| `slant_stack` | 1.99 | 2.63 (2.47-2.71) |
| `station_terms` | 3.18 | 3.69 (3.40-4.38) |
| `terrain_slopes` | 2.35 | 2.12 (1.88-2.80) |
| `trace_quality` | 1.12 | 1.29 (1.23-1.53) |
| Geometric mean | 1.32 | **1.70** |

## The older programs, on a disturbed host
These ran next, three or four at a time. The processors waited 505, 118 and 116 s for their host, against 1,660, 840 and 1,160 s of work. So the figures are rough, and replace none that is published.

| Programs | Geometric mean | Worst |
|---|---|---|
| The 13 of the twenty that ran before our time limit | 1.84 on 1 process, 1.78 on 8 | `site_response` 5.9 and 8.4; `spectral_elements` 6.2 and 3.9 |
| [The sixteen](measured-density.md), small and large, on 1 and 8 | 1.63, against a target of 1.2 | Time warping, large, on 8: 8.2. Sums of shifted sparse arrays: 3.5 to 6.7 |
| The 89 with serial twins, on 1 | `reductions` 0.85, `sparse` 1.29, `grids` 1.44, `seismology` 1.28, `statistics` 1.11, `declared` 1.27, `fields` 1.20 | `locate_events` 5.4; 14 are above 2 |

**`ray_lengths` did not end on 8 processes** within 40 s, and is left out of `grids`. On two cores of a busy machine it took 1 s on one process, and on 8 it had not ended after 10 s, in three tries. The cause is not known.
