# The main job with replay

**The question.** Have [replays](replay.md), and the other work since 0.3.0 (e425fcd2), brought the main job to 0.68 of MPI's time in its worst shape and 0.62 in the geometric mean?
And do the twenty-one programs with OpenMP twins take at most 1.25 times as long as those in the mean, and 2 at worst?

**The answer. All four targets are missed,** and these runs show no gain for the main job over 0.3.0.

| At 4f6b32e6 | Measured | Target |
|---|---|---|
| The main job, worst shape | 0.78 (`latency` and `skew`) | 0.68 |
| The main job, geometric mean | 0.74 | 0.62 |
| The programs, worst | 8.78 (`loaded_dice`, large) | 2 |
| The programs, geometric mean | 1.78 | 1.25 |

**Method.** Both commits were built on a fresh virtual machine with 32 processors of an AMD EPYC (Zen 3). It ran nothing else, though its host had other tenants. They took turns, 0.3.0 first, three times each and without a warm-up. Each turn ran:

```sh
bench/yardstick/versus.py --outer 8 --checkpoints --repeats 1 --seed 481907
```

That is 1,600 iterations on 32 processes, as two simulated machines. The seed was new. All 24 answers passed the yardstick's checker.
This was the only measurement, and every run of it is below. Later commits were not timed, and neither was replay by itself.

## The main job
Tessel's time over MPI's, as median (range):

|  | `grid` | `rays` | `latency` | `skew` | Geometric mean of the medians |
|---|---|---|---|---|---|
| 0.3.0 | 0.72 (0.71-1.02) | 0.72 (0.66-0.84) | 0.70 (0.31-0.73) | 0.81 (0.73-1.43) | 0.74 |
| 4f6b32e6 | 0.73 (0.66-0.73) | 0.69 (0.66-0.71) | 0.78 (0.76-0.79) | 0.78 (0.75-0.80) | 0.74 |
| The new median is | inside the old range | inside the old range | **outside it, worse** | inside the old range | |

Seconds, Tessel / MPI, in the order run. The last column is how long the machine's processors waited for the host's, in all.

| Run | `grid` | `rays` | `latency` | `skew` | Geometric mean of the ratios | Waited, s |
|---|---|---|---|---|---|--:|
| 0.3.0, 1 | 25.90 / 25.36 | 16.76 / 25.53 | 0.80 / 1.14 | 12.90 / 9.04 | 0.90 | **155** |
| 4f6b32e6, 1 | 18.58 / 25.34 | 9.46 / 13.66 | 0.79 / 0.99 | 6.92 / 8.60 | 0.75 | 13 |
| 0.3.0, 2 | 18.45 / 25.47 | 9.36 / 13.03 | 0.66 / 0.91 | 6.02 / 7.43 | 0.74 | 11 |
| 4f6b32e6, 2 | 17.88 / 24.64 | 11.76 / 16.50 | 0.78 / 1.02 | 6.28 / 8.42 | 0.74 | 17 |
| 0.3.0, 3 | 19.46 / 27.45 | 27.80 / 33.24 | 1.05 / 3.45 | 9.23 / 12.69 | 0.60 | **138** |
| 4f6b32e6, 3 | 18.21 / 27.38 | 8.59 / 12.93 | 0.66 / 0.85 | 6.29 / 8.08 | 0.72 | 14 |

- **Other tenants disturbed two of 0.3.0's three turns,** so its ranges say little, and its longer times are no gain of ours. Its one quiet turn gave 0.72, 0.72, 0.73 and 0.81. Its three turns in [the last measurement](the-main-job-after-0.3.0.md) also had a mean of 0.74.
- **`grid`, which replay is for, has not moved measurably:** 18.21 s (17.88-18.58) against the quiet turn's 18.45. Its 0.66 comes from a slow run of MPI.
- **`latency` may be slower.** All three new ratios are worse than all three old ones, but only one of those is quiet, and a run lasts under a second.
- The last measurement gave 0.80 at 9a84a792. That was another machine and other seeds, so the step to 0.74 is not a measured gain.

## The programs
Each turn of 4f6b32e6 then ran [the twenty-one programs](combinations-at-0.3.0.md) once at each size: whole commands on eight processes with kernels cached, in turn with the twin on eight threads. `taskset` held both to processors 0 to 7.
All 126 checksums were right, and no run was cut short. 0.3.0 was not timed, and the baseline's 3.67 is from another processor under load, so the two do not compare.

The turns' geometric means were 1.75, 1.78 and 1.84, and their worst ratios 8.05, 8.78 and 8.85. Twelve of the 42 medians are above 2.
Each cell is Tessel's time over the twin's: the median, and the runs in order. The twins' seconds are medians.

| | Small | Twin, s | Large | Twin, s |
|---|---|--:|---|--:|
| `alternating_lines` | **3.76** (3.76, 4.19, 3.52) | 0.03 | **1.50** (1.50, 1.49, 1.54) | 0.15 |
| `check_digits` | **2.16** (2.56, 2.16, 2.11) | 0.12 | **1.64** (2.11, 1.38, 1.64) | 0.16 |
| `deepest_fall` | **1.72** (1.55, 2.19, 1.72) | 0.08 | **1.71** (1.64, 1.71, 2.05) | 0.10 |
| `emission_image` | **1.33** (1.33, 1.29, 1.52) | 0.34 | **1.87** (1.87, 2.03, 1.84) | 0.61 |
| `fading_echoes` | **2.48** (2.48, 3.10, 2.33) | 0.06 | **1.25** (1.24, 1.27, 1.25) | 0.07 |
| `heat_budget` | **2.43** (2.36, 2.43, 3.36) | 0.16 | **1.35** (1.42, 1.35, 1.33) | 0.21 |
| `laser_beam` | **1.95** (1.94, 1.95, 2.40) | 0.10 | **2.08** (2.13, 2.08, 1.51) | 0.19 |
| `lattice_flow` | **1.65** (1.58, 1.65, 1.83) | 0.20 | **1.27** (1.35, 1.20, 1.27) | 0.20 |
| `loaded_dice` | **7.11** (6.11, 7.11, 7.74) | 0.03 | **8.78** (8.05, 8.78, 8.85) | 0.02 |
| `page_visits` | **1.48** (1.40, 1.64, 1.48) | 0.21 | **3.87** (3.93, 2.55, 3.87) | 0.20 |
| `particle_in_cell` | **1.73** (1.80, 1.73, 1.69) | 0.30 | **2.28** (1.98, 2.29, 2.28) | 0.27 |
| `picture_blocks` | **1.64** (1.64, 1.55, 1.78) | 0.15 | **1.27** (1.27, 1.11, 1.41) | 0.19 |
| `pixel_levels` | **2.29** (2.61, 2.29, 2.25) | 0.08 | **1.63** (1.63, 1.65, 1.59) | 0.09 |
| `rotating_shifts` | **0.87** (0.83, 0.99, 0.87) | 0.25 | **1.54** (1.37, 1.57, 1.54) | 0.27 |
| `shop_orders` | **3.48** (3.01, 3.48, 3.52) | 0.07 | **4.13** (4.13, 4.01, 4.19) | 0.06 |
| `similar_songs` | **1.22** (1.22, 1.22, 1.10) | 0.22 | **1.31** (1.21, 1.31, 1.40) | 0.14 |
| `soft_focus` | **1.47** (1.09, 1.47, 1.60) | 0.27 | **1.06** (1.21, 1.06, 0.92) | 0.50 |
| `topic_mixing` | **0.59** (0.62, 0.55, 0.59) | 0.37 | **0.96** (0.79, 0.96, 1.13) | 0.39 |
| `warp_distance` | **1.23** (1.23, 1.40, 1.18) | 0.04 | **1.62** (1.62, 1.66, 1.45) | 0.05 |
| `warp_distance_dense` | **1.06** (1.06, 0.98, 1.28) | 0.05 | **1.63** (1.63, 1.62, 1.68) | 0.05 |
| `warp_either_way` | **1.28** (1.28, 1.27, 2.33) | 0.05 | **1.99** (1.84, 2.01, 1.99) | 0.04 |

The twins take 0.02 to 0.6 s, so starting a job counts in every ratio. Its share was not measured.

## What to measure next
- `latency` against 0.3.0 on a quiet host, with many repeats: this is the second measurement in which its ratio is worse.
- Profiles of `loaded_dice` and `shop_orders`, which are above 3 at both sizes, and of `page_visits` at the large one.
