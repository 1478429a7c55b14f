# The main job in three spellings

**The question.** Does the main job now meet its targets against MPI: as the example, as a textbook writes it, through the library's `cgls`, and on one process?

**The answer. Mostly not.** Only `cgls` in the mean, and the textbook's form on `skew`, meet theirs, and narrowly. The example's mean is 0.68 against 0.72 for 0.3.0 (e425fcd2), but that step lies within the runs' ranges.

| Tessel's time over MPI's, at b57a0edf | Measured | Target | |
|---|---|---|---|
| The example, worst shape | 0.73 (`skew`) | 0.68 | Missed in all three runs |
| The example, geometric mean | 0.68 | 0.62 | Missed in all three runs |
| The textbook's form, `grid` | 1.11 | 0.95 | Missed in all three runs |
| The textbook's form, `skew` | 0.93 | 0.95 | Met in two runs; a disturbed one gave 1.30 |
| `cgls`, geometric mean | 0.78 | 0.8 | Met in two runs; a disturbed one gave 0.81 |
| `cgls`, worst shape | 0.85 (`latency`) | 0.8 | Missed in all three runs |
| One process, `grid` and `latency` | 1.11 and 1.20 | 1.0 | Missed in all six runs |

**Method.** Both commits were built from source on a fresh virtual machine with 32 processors of an AMD EPYC (Zen 3). It ran nothing else, but **its host had other tenants, who disturbed every turn.**
The commits took turns, 0.3.0 first, three times each and without a warm-up turn. Both ran the first line, and b57a0edf then ran the others:

```sh
v="bench/yardstick/versus.py --repeats 1 --seed 18286"
$v --outer 8 --checkpoints
$v grid skew --outer 4 --checkpoints --program bench/tomography_textbook.tsl
$v --outer 4 --checkpoints --program bench/tomography_library.tsl
$v grid -n 1 --outer 1 --inner 100
$v latency -n 1 --outer 16
```

The first three use 32 processes, as two simulated machines. The last two save no checkpoints. The seed was new.
To save time, a wrapper changed the script's untimed steps: the data and the MPI solver were made once and copied, `sync` followed each copy of data, and the checks ran together at the turn's end. The timed commands were the script's own.
All 48 answers passed the yardstick's checker, with MPI's as the reference. This was the only measurement, and every run of it is below. Ratios come from the printed times, which have two decimals.

## The example, 1,600 iterations
Tessel's time over MPI's, as median (range):

|  | `grid` | `rays` | `latency` | `skew` | Geometric mean of the medians |
|---|---|---|---|---|---|
| 0.3.0 | 0.64 (0.59-0.73) | 0.86 (0.74-0.96) | 0.66 (0.54-0.68) | 0.73 (0.70-1.01) | 0.72 |
| b57a0edf | 0.71 (0.67-0.71) | 0.65 (0.61-0.74) | 0.64 (0.61-0.67) | 0.73 (0.72-0.80) | 0.68 |
| The new median is | inside the old range | **outside it, better** | inside the old range | inside the old range | inside the old turns' 0.67-0.79 |

Seconds, Tessel / MPI, in the order run. The last column is how long the machine's processors waited for the host's during that line, in all (`steal` in `/proc/stat`).

| Run | `grid` | `rays` | `latency` | `skew` | Geometric mean of the ratios | Waited, s |
|---|---|---|---|---|---|--:|
| 0.3.0, 1 | 18.29 / 30.79 | 12.55 / 13.03 | 0.69 / 1.05 | 9.62 / 9.51 | 0.79 | 41 |
| b57a0edf, 1 | 22.17 / 31.24 | 9.22 / 15.21 | 0.58 / 0.90 | 6.75 / 8.46 | 0.69 | 61 |
| 0.3.0, 2 | 22.59 / 35.03 | 13.88 / 16.21 | 0.77 / 1.13 | 7.69 / 10.60 | 0.72 | 87 |
| b57a0edf, 2 | 18.91 / 26.61 | 7.55 / 11.55 | 0.54 / 0.81 | 5.67 / 7.87 | 0.69 | 5 |
| 0.3.0, 3 | 17.56 / 24.19 | 11.66 / 15.81 | 1.18 / 2.19 | 10.56 / 15.13 | 0.67 | 38 |
| b57a0edf, 3 | 19.74 / 29.52 | 11.05 / 14.95 | 0.62 / 1.01 | 7.17 / 9.86 | 0.68 | 20 |

- **Only `rays` shows a gain, and its size is unsure.** The two ranges touch at 0.74, and 0.3.0 had 0.72 there in [the last measurement](the-main-job-with-replay.md).
- **`grid` has not gained, and may have lost.** Its median is worse both as a ratio and in seconds (19.74 against 18.29), though inside the old range in both.
- On `latency` and `skew` all three new times are shorter than all three old ones. But MPI, whose code did not change, was also quicker in those turns, so that is no measured gain.
- `latency` is no longer worse than with 0.3.0, as it was in the last two measurements.
- The last measurement gave 0.74 at 4f6b32e6. That was another machine and another seed, so the step to 0.68 is not a measured gain either.

## The other spellings, and one process
Seconds at b57a0edf, Tessel / MPI. 0.3.0 was not timed on these.

| | Turn 1 | Turn 2 | Turn 3 | Ratio: median (range) |
|---|---|---|---|---|
| Textbook, 800 iterations: `grid` | 14.60 / 13.14 | 15.02 / 12.98 | 14.39 / 13.08 | 1.11 (1.10-1.16) |
| `skew` | 4.39 / 4.81 | 10.05 / 7.71 | 4.85 / 5.21 | 0.93 (0.91-1.30) |
| Waited, s | 4 | **35** | 4 | |
| `cgls`, 800 iterations: `grid` | 9.53 / 13.25 | 13.76 / 16.43 | 10.35 / 13.69 | 0.76 (0.72-0.84) |
| `rays` | 4.46 / 6.31 | 7.14 / 9.16 | 5.53 / 7.65 | 0.72 (0.71-0.78) |
| `latency` | 0.47 / 0.56 | 0.57 / 0.67 | 0.56 / 0.66 | 0.85 (0.84-0.85) |
| `skew` | 3.89 / 4.63 | 4.78 / 6.12 | 4.09 / 5.09 | 0.80 (0.78-0.84) |
| Waited, s | 2 | **61** | 5 | |
| One process: `grid`, 100 iterations | 5.70 / 4.99 | 5.16 / 4.99 | 5.14 / 4.62 | 1.11 (1.03-1.14) |
| `latency`, 3,200 iterations | 2.63 / 2.05 | 2.39 / 2.00 | 2.28 / 1.95 | 1.20 (1.17-1.28) |
| Waited, s | 0 | 0 | 0 | |

These runs are shorter than the example's, so starting counts for more, and they do not say how much slower `cgls` is than the example.

## What to measure next
- `grid` and `rays` against 0.3.0 on a quiet host, with more repeats.
- Profiles of the clearest misses: the textbook's form on `grid`, and `latency` on one process.
