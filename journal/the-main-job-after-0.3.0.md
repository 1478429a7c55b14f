# The main job after 0.3.0

**The question.** Did the work since 0.3.0 (e425fcd2) change the main job's time? The goal is half of MPI's time.

**The answer.** At 9a84a792 it is no faster in any shape, and its time over MPI's is worse in two: the geometric mean went from 0.74 to 0.80. The cause was not looked for.

**Method.** Both commits were built on a fresh virtual machine with 32 cores of an AMD EPYC. It ran nothing else, though its host had other tenants. They took turns, 0.3.0 first, three times each and without a warm-up. Each turn ran:

```sh
bench/yardstick/versus.py --outer 8 --checkpoints --repeats 1
bench/yardstick/versus.py --outer 4 --checkpoints --repeats 1 --program PROGRAM
```

`PROGRAM` was `bench/tomography_textbook.tsl` for 0.3.0, and `bench/tomography_library.tsl` for 9a84a792. This was the only measurement, and every run of it is below. All 48 answers passed the yardstick's checker.
Ratios are computed from the printed times, which have two decimals. Later commits were not timed.

## The example, 1,600 iterations
Tessel's time over MPI's, as median (range):

|  | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| 0.3.0 | 0.71 (0.68-0.74) | 0.82 (0.72-0.83) | 0.71 (0.70-0.83) | 0.73 (0.70-0.73) | 0.74 |
| 9a84a792 | 0.72 (0.72-0.73) | 0.81 (0.77-0.82) | 0.89 (0.87-0.94) | 0.78 (0.78-0.79) | 0.80 |
| The new median is | inside the old range | inside the old range | **outside it, worse** | **outside it, worse** |  |

On `latency` and `skew` all three new ratios are worse than all three old ones. So are the turns' own geometric means: 0.79 to 0.81, against 0.71 to 0.77.

Tessel's seconds alone do not show it: in every shape their new median is inside the old range, which is wide. MPI, whose code did not change, was quicker on `latency` in the new commit's turns (0.84 to 0.94 s against 0.91 to 1.21).
Each turn also drew its own data. Three turns cannot rule out chance, but the ratio is the figure that we publish, and it is worse.

Seconds, Tessel / MPI, in the order run:

| Run | Seed | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|---|
| 0.3.0, 1 | 114674 | 18.06 / 25.29 | 10.89 / 13.09 | 1.00 / 1.21 | 6.29 / 9.03 |
| 9a84a792, 1 | 835265 | 18.05 / 24.91 | 9.96 / 12.90 | 0.84 / 0.94 | 6.56 / 8.37 |
| 0.3.0, 2 | 137422 | 17.69 / 25.94 | 9.29 / 12.86 | 0.64 / 0.91 | 5.95 / 8.19 |
| 9a84a792, 2 | 863924 | 17.92 / 24.79 | 10.28 / 12.57 | 0.79 / 0.84 | 5.64 / 7.27 |
| 0.3.0, 3 | 206586 | 19.92 / 26.80 | 13.03 / 15.96 | 0.80 / 1.12 | 7.70 / 10.52 |
| 9a84a792, 3 | 601246 | 20.22 / 27.60 | 11.96 / 14.69 | 0.80 / 0.92 | 7.65 / 9.66 |

## The job as a user would write it, 800 iterations
[A solver for the main job](a-solver-for-the-main-job.md#measured) has the medians and ranges. All four of the library's medians are outside the textbook's range: better on `grid` and `skew`, worse on `rays` and `latency`.

Seconds, Tessel / MPI, in the order run:

| Run | Seed | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|---|
| Textbook, 0.3.0, 1 | 966991 | 13.44 / 12.39 | 5.33 / 7.06 | 0.46 / 0.66 | 4.40 / 4.47 |
| Library, 9a84a792, 1 | 874137 | 10.07 / 12.80 | 5.41 / 6.58 | 0.69 / 0.63 | 3.92 / 4.18 |
| Textbook, 0.3.0, 2 | 287095 | 14.55 / 12.93 | 5.42 / 6.36 | 0.48 / 0.62 | 4.04 / 4.03 |
| Library, 9a84a792, 2 | 734418 | 10.36 / 13.78 | 6.72 / 7.25 | 0.75 / 0.66 | 3.92 / 4.40 |
| Textbook, 0.3.0, 3 | 76313 | 15.08 / 14.17 | 6.51 / 8.02 | 0.50 / 0.66 | 5.32 / 5.03 |
| Library, 9a84a792, 3 | 676834 | 11.53 / 13.66 | 7.21 / 8.19 | 0.81 / 0.71 | 3.63 / 5.55 |

## Again, on one seed
The first measurement drew a seed for each run, and `latency` lasts under a second. So the two shapes that did worse were timed again at 51b16d38, all on seed 7, in three alternating rounds with every answer checked.

| | 0.3.0 | 51b16d38 |
|---|---|---|
| `latency`, 1,600 iterations: each round's median ratio of five | 0.70, 0.72, 0.73 | 0.76, 0.69, 0.72 |
| Tessel's seconds in those 15 runs | 0.65 (0.60-0.80) | 0.66 (0.63-0.95) |
| `latency`, all 8,000: each round's ratio, of two runs | 0.79, 0.73, 0.71 | 0.69, 0.77, 0.75 |
| Tessel's seconds in those six runs | 2.46 (2.34-3.06) | 2.94 (2.49-3.71) |
| MPI's seconds beside them | 3.45 (3.17-3.81) | 3.87 (3.53-5.84) |
| `skew`, 1,600 iterations: each round's ratio | 0.84, 0.76, 0.93 | 0.82, 0.76, 0.76 |

The worse ratios did not come back. That does not clear the new build: its whole runs of `latency` took a fifth longer in the median, while MPI's beside them took an eighth longer.
Its first run of each five was also its slowest or nearly so, which would suit a check of the laws that is not yet cached for those parameters. That is a guess.

## What to measure next
- Whole runs of `latency` [have been timed again](the-floor-of-a-save.md#has-latency-become-slower-since-030), and show no loss.
- The textbook's spelling and the library's on one commit. `cgls` loses on `latency`, and no profile of it has been taken.
