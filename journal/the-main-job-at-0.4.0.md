# The main job at 0.4.0

**The question.** Whole runs of 8,000 iterations were last timed for 0.2.0. Do they meet their targets now, and are they faster than with 0.3.0 (e425fcd2)?

**The answer. Both targets are missed.** But three shapes are measurably faster than with 0.3.0, and the geometric mean has gone from 0.76 of MPI's time to 0.68.

| Tessel's time over MPI's, at c95e656f | Median | Target | |
|---|---|---|---|
| The example, worst shape | 0.72 (`skew`) | 0.68 | Missed in all three runs. The other three shapes meet it in every run |
| The example, geometric mean | 0.68 | 0.62 | Missed in all three runs |
| The textbook's form, `grid` | 1.05 | 0.95 | Missed in all three runs |
| The textbook's form, `skew` | 0.948 | 0.95 | Met in two runs, narrowly; the third gave 1.05 |
| `cgls`, geometric mean | 0.77 | 0.8 | Met in two runs; the third gave 0.82 |
| `cgls`, worst shape | 0.88 (`latency`) | 0.8 | Missed in all three runs |
| One process, `grid` and `latency` | 1.11 and 1.19 | 1.0 | Missed in all six runs |

**Method.** Both commits were built from source on a fresh virtual machine with 32 processors of an AMD EPYC (Zen 3), which ran nothing else.
Its host was quiet: the processors waited for it for 19 s in all, out of 63,000, and for at most 4 s in any pair of runs (`steal` in `/proc/stat`).
The commits took turns, 0.3.0 first, three times each and without a warm-up turn. Each round had a new seed, 604171 to 604173, and each turn ran:

```sh
bench/yardstick/versus.py --checkpoints --repeats 1 --seed $SEED
```

That is 32 processes, as two simulated machines. The timed commands were the script's own, but to save time a wrapper changed the rest. The data and the MPI solver were made beforehand, `sync` followed each pair, and the checks ran together at the end.
0.3.0's turns left out MPI, so they are compared with MPI's run in the next turn, on the same data.
All 72 answers in this entry passed the yardstick's checker, with MPI's as the reference. This was the only measurement, and every run of it is below. Ratios come from the printed times.

Three fixes that came after c95e656f were not timed. Two are in the runtime's checks for flipped bits (fa77f9c4 and e7b0391b), and one in file names' wildcards.

## The example, all 8,000 iterations
Seconds, in the order run. On each shape MPI ran just before c95e656f.

| Seed | | `grid` | `rays` | `latency` | `skew` | Geometric mean over MPI |
|---|---|--:|--:|--:|--:|--:|
| 604171 | 0.3.0 | 88.27 | 47.21 | 2.38 | 26.17 | 0.79 |
| | MPI | 119.17 | 55.80 | 3.15 | 32.02 | |
| | c95e656f | 80.55 | 36.16 | 2.07 | 23.80 | 0.68 |
| 604172 | 0.3.0 | 85.59 | 40.92 | 2.23 | 24.18 | 0.75 |
| | MPI | 119.10 | 53.30 | 2.91 | 31.62 | |
| | c95e656f | 78.04 | 32.95 | 1.97 | 22.71 | 0.67 |
| 604173 | 0.3.0 | 85.66 | 39.77 | 2.22 | 22.50 | 0.76 |
| | MPI | 116.33 | 51.58 | 2.74 | 30.82 | |
| | c95e656f | 78.58 | 32.75 | 1.86 | 22.32 | 0.68 |

| Median (range) | `grid` | `rays` | `latency` | `skew` | Geometric mean of the medians |
|---|---|---|---|---|---|
| 0.3.0 over MPI | 0.74 (0.72-0.74) | 0.77 (0.77-0.85) | 0.77 (0.76-0.81) | 0.76 (0.73-0.82) | 0.76 |
| **c95e656f over MPI** | 0.68 (0.66-0.68) | 0.63 (0.62-0.65) | 0.68 (0.66-0.68) | 0.72 (0.72-0.74) | 0.68 |
| c95e656f over 0.3.0 | 0.91 (0.91-0.92) | 0.81 (0.77-0.82) | 0.87 (0.84-0.88) | 0.94 (0.91-0.99) | 0.88 |
| The same, over 0.3.0's next turn | 0.94, 0.91 | 0.88, 0.83 | 0.93, 0.89 | 0.98, 1.01 | |

- **`grid`, `rays` and `latency` have gained.** Every new time is shorter than every old one, and the medians differ by more than the old range.
- **`skew` shows no measured gain.** Its ranges overlap, in seconds and as ratios.
- **The 0.88 may flatter us.** MPI was quicker in each round than in the one before, whether from the seeds or from the machine, and 0.3.0 always went first. The last row has the opposite bias, and compares different seeds. There the three gains are smaller, and `skew` has none.
- These runs do not say which change gained. Nor do they show a gain over b57a0edf, whose mean was [also 0.68](the-main-job-in-three-spellings.md), in shorter runs on a disturbed host.
- [0.2.0's whole runs](the-main-job.md#at-020) gave 0.75, and 0.87 on `latency`. That was another host, where MPI took 2.5 s on `latency` and not 2.9, so the ratio on that shape depends on the host.

## The other spellings, and fewer processes
These followed the last turn, one round for each seed, with c95e656f alone. Runs on 32 and 8 processes save checkpoints, and those on one do not. On `grid` and `skew` the textbook's form and `cgls` share one run of MPI.
Seconds, Tessel / MPI:

| | Round 1 | Round 2 | Round 3 | Ratio: median (range) |
|---|---|---|---|---|
| `bench/tomography_textbook.tsl`, 800 iterations: `grid` | 12.38 / 12.00 | 13.13 / 12.51 | 14.00 / 12.30 | 1.05 (1.03-1.14) |
| `skew` | 3.81 / 4.02 | 3.63 / 3.92 | 4.21 / 4.01 | 0.95 (0.93-1.05) |
| `bench/tomography_library.tsl` (`cgls`), 800 iterations: `grid` | 8.89 / 12.00 | 9.14 / 12.51 | 10.53 / 12.30 | 0.74 (0.73-0.86) |
| `rays` | 4.35 / 5.94 | 4.25 / 5.89 | 4.46 / 6.25 | 0.72 (0.71-0.73) |
| `latency` | 0.49 / 0.59 | 0.51 / 0.54 | 0.52 / 0.59 | 0.88 (0.83-0.94) |
| `skew` | 2.91 / 4.02 | 2.95 / 3.92 | 3.45 / 4.01 | 0.75 (0.72-0.86) |
| The example on one process: `grid`, 100 iterations | 5.10 / 4.47 | 5.00 / 4.54 | 5.07 / 4.55 | 1.11 (1.10-1.14) |
| `latency`, 3,200 | 2.33 / 1.95 | 2.32 / 1.93 | 2.26 / 1.90 | 1.19 (1.19-1.20) |
| The example on 8 processes: `grid`, 400 iterations | 4.78 / 5.35 | 6.35 / 6.85 | 5.02 / 5.82 | 0.89 (0.86-0.93) |
| `rays`, 400 | 3.81 / 4.76 | 3.52 / 4.64 | 3.37 / 4.39 | 0.77 (0.76-0.80) |
| `latency`, 8,000 | 2.27 / 2.86 | 2.21 / 2.84 | 2.03 / 2.68 | 0.78 (0.76-0.79) |
| `skew`, 600 | 3.14 / 4.02 | 3.19 / 4.50 | 3.30 / 4.21 | 0.78 (0.71-0.78) |

- **None of these is a measured gain,** since no older build ran beside them. One process stands where [it stood](the-main-job-in-three-spellings.md#the-other-spellings-and-one-process), at 1.11 and 1.20.
- In round 3 both spellings were slower on `grid` and `skew`, by 7 to 17% against round 2, while MPI was not. The host withheld under a second in each run, so it does not explain that. We did not trace it.

## The slowest iterations
Milliseconds an iteration in the three rounds, from further runs of the example with `--profile`, on 32 processes with checkpoints. They had 800 iterations (`latency` 8,000), so the slowest 1% is the mean of only eight (80).

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| The median | 10.4, 8.41, 8.9 | 4.32, 4.08, 4.2 | 0.151, 0.158, 0.151 | 2.9, 3.02, 2.65 |
| The slowest 1% | 86.9, 114, 49.2 | 17.9, 15.2, 15.7 | 5.39, 2.41, 2.2 | 15.7, 27.4, 14.2 |

[Before 0.2.0](the-main-job.md#against-older-builds-and-the-textbook-form), on another host, the slowest 1% had medians of 152, 17, 7.2 and 15 ms. `grid` and `latency` look better and `skew` no better, but the builds did not run in turn.

## Not measured
`bench/BASELINE`, the textbook's form on `rays` and `latency`, whole runs of the other spellings, and any other make of processor.
