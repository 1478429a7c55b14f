# The programs after one sweep for any table

**The question.** Have shared copies, joint loops, keyed steps in loops, the sort, the transforms and a quicker start brought programs near their OpenMP twins?

**The answer. Nearer, but all targets but one are missed.**

| Tessel's time over the twin's | Before | After | Target |
|---|--:|--:|--:|
| Twenty-one programs: geometric mean, worst | 1.75, 7.8 | **1.63, 7.2** | 1.25, 2 |
| [Twelve studies](twelve-fresh-programs.md): the same | 3.27, 19.7 | **2.01, 5.2** | 1.4, 3 |
| 4,000 Metropolis chains | Not timed | **2.4** (1.29/0.60, 1.76/0.72, 1.40/0.59 s) | 1.3 |
| Time warping: the slow spelling over the fast one | Not timed | 0.9 (0.09/0.10, 0.08/0.10, 0.10/0.10 s) | 1.3 |
| An empty program, ms | 27.7 | 19.9 | Near the 3.5 of `true` |
| Summaries against MPI, 50,000 values a process: mean, worst | 1.29, 3.5 | **1.37, 4.0** | 1.05, 1.3 |
| The same with 4,000,000 | 1.29, 3.2 | **1.20, 1.8** | 1.05, 1.3 |

The studies were not run here for the first time: the work since was aimed at them, so 2.01 says nothing of programs that nobody has seen. **`page_visits` has become slower at its large size,** by about 1.4 times, which was [mended later](keys-and-members-in-the-loop.md#tallies-and-tables-that-turn-crowded).
The spellings of the rays were not timed again.

**Method.** An idle virtual machine with 32 processors of an AMD EPYC, of which `taskset` gave each run eight. Before is 29b6305a, which differs from 8190d298 only in how a node starts; after is 7f22e86a.
The twin, the old build and the new took turns three times. Times are of whole commands, with kernels cached. All 396 checksums were right. Each cell is a median and a range.
The summaries are from `bench/reductions.py --summaries -n 8 --batch 0.05`, once for each build and on another such machine. Each build took three turns with MPI, but the builds did not alternate, and MPI's own times drifted by a tenth or more, so neither change is shown.
The worst small ones are `moments` and `longest_run`, whole and by rows (2.5 to 4.0); the worst large one is `together`, whole.

| | Small: twin, s | Before | After | Large: twin, s | Before | After |
|---|--:|---|---|--:|---|---|
| `alternating_lines` | 0.03 | 3.37 (3.3-3.7) | 2.72 (2.7-2.7) | 0.14 | 1.27 (1.2-1.6) | 1.21 (1.1-1.2) |
| `check_digits` | 0.10 | 2.42 (2.2-3.3) | 2.34 (2.1-3.2) | 0.13 | 2.02 (1.9-2.2) | 1.88 (1.8-2.2) |
| `deepest_fall` | 0.08 | 1.77 (1.7-2.0) | 1.83 (1.5-1.9) | 0.10 | 1.77 (1.8-1.8) | 1.78 (1.7-1.9) |
| `emission_image` | 0.33 | 1.48 (1.4-1.6) | 1.50 (1.3-1.7) | 0.72 | 1.99 (1.9-2.0) | 1.78 (1.8-2.1) |
| `fading_echoes` | 0.06 | 2.97 (2.8-3.1) | 2.89 (2.7-3.0) | 0.11 | 1.30 (1.2-1.4) | 1.23 (1.1-1.4) |
| `heat_budget` | 0.17 | 2.42 (2.4-3.1) | 2.30 (2.1-3.0) | 0.20 | 1.21 (1.1-1.3) | 1.17 (1.0-1.3) |
| `laser_beam` | 0.09 | 2.04 (1.9-2.0) | 1.40 (1.3-1.4) | 0.14 | 1.96 (1.9-2.0) | 1.73 (1.7-1.7) |
| `lattice_flow` | 0.17 | 1.60 (1.6-1.7) | 1.65 (1.6-1.7) | 0.21 | 1.18 (1.1-1.2) | 1.06 (1.0-1.1) |
| `loaded_dice` | 0.03 | 6.15 (5.6-6.3) | 5.25 (4.6-5.4) | 0.02 | 7.83 (6.9-9.1) | 7.24 (6.7-8.0) |
| `page_visits` | 0.17 | 1.41 (1.4-1.4) | 1.53 (1.4-1.8) | 0.17 | 2.89 (2.4-3.1) | 4.11 (3.2-5.0) |
| `particle_in_cell` | 0.25 | 1.69 (1.7-2.0) | 1.68 (1.4-1.8) | 0.21 | 2.27 (2.1-2.7) | 1.57 (1.5-1.8) |
| `picture_blocks` | 0.13 | 1.44 (1.3-2.4) | 1.22 (1.1-2.1) | 0.18 | 1.30 (1.2-1.4) | 1.15 (1.1-1.2) |
| `pixel_levels` | 0.06 | 2.47 (2.3-2.5) | 1.98 (1.8-2.2) | 0.07 | 1.85 (1.7-2.0) | 1.64 (1.6-1.7) |
| `rotating_shifts` | 0.22 | 0.91 (0.8-1.0) | 0.84 (0.8-1.0) | 0.26 | 1.54 (1.4-1.6) | 1.68 (1.4-1.7) |
| `shop_orders` | 0.06 | 2.97 (2.9-3.6) | 2.47 (2.2-2.6) | 0.06 | 4.11 (3.2-4.4) | 3.42 (2.7-4.7) |
| `similar_songs` | 0.25 | 1.15 (1.1-1.2) | 1.18 (1.1-1.2) | 0.13 | 1.26 (1.1-1.4) | 1.42 (1.1-1.5) |
| `soft_focus` | 0.26 | 1.42 (1.2-1.5) | 1.49 (1.4-1.5) | 0.31 | 1.35 (1.2-1.4) | 1.18 (1.0-1.3) |
| `topic_mixing` | 0.37 | 0.58 (0.6-0.6) | 0.55 (0.5-0.6) | 0.42 | 0.92 (0.8-0.9) | 0.87 (0.8-1.2) |
| `warp_distance` | 0.05 | 1.09 (1.0-1.1) | 0.99 (0.9-1.0) | 0.05 | 1.42 (1.3-1.4) | 1.28 (1.3-1.3) |
| `warp_distance_dense` | 0.05 | 1.02 (1.0-1.1) | 1.02 (1.0-1.0) | 0.05 | 1.54 (1.5-1.6) | 1.26 (1.3-1.3) |
| `warp_either_way` | 0.04 | 1.41 (1.4-1.5) | 1.31 (1.1-1.4) | 0.04 | 1.66 (1.6-1.7) | 1.45 (1.3-1.6) |

| | Small: twin, s | Before | After | Large: twin, s | Before | After |
|---|--:|---|---|--:|---|---|
| `aftershock_rates` | 0.21 | 2.57 (2.6-3.3) | 2.53 (2.3-2.9) | 0.21 | 9.58 (8.7-10.4) | 1.98 (1.9-2.1) |
| `contact_epidemic` | 0.24 | 1.64 (1.3-1.7) | 1.54 (1.2-1.7) | 0.51 | 2.44 (1.9-2.9) | 2.35 (1.8-3.2) |
| `drifting_stations` | 0.25 | 1.80 (1.7-2.0) | 1.70 (1.7-2.0) | 0.31 | 1.43 (1.3-1.5) | 1.36 (1.2-1.5) |
| `hazard_curves` | 0.35 | 0.94 (0.8-1.3) | 0.95 (0.6-1.5) | 0.26 | 1.43 (1.1-2.0) | 1.33 (1.3-1.6) |
| `moment_tensors` | 0.28 | 1.31 (1.2-1.8) | 1.13 (1.1-1.6) | 0.88 | 1.63 (1.5-1.9) | 1.10 (1.1-1.2) |
| `packing_grains` | 0.24 | 19.65 (16.0-20.5) | 3.81 (3.2-4.0) | 0.17 | 12.85 (11.7-12.9) | 4.01 (3.7-4.1) |
| `read_errors` | 0.28 | 6.75 (6.2-7.8) | 1.03 (1.0-1.2) | 0.32 | 1.15 (1.1-1.2) | 0.99 (0.9-1.0) |
| `receiver_functions` | 0.47 | 2.38 (1.8-3.7) | 2.01 (1.6-3.2) | 0.31 | 2.60 (2.6-2.6) | 1.83 (1.8-1.8) |
| `river_erosion` | 0.22 | 9.23 (9.0-9.3) | 5.21 (4.6-6.2) | 0.26 | 8.18 (7.7-8.4) | 4.63 (4.1-4.7) |
| `soil_moisture` | 0.14 | 2.68 (2.6-3.1) | 2.55 (2.5-3.1) | 0.13 | 2.37 (2.3-2.8) | 2.31 (2.2-2.7) |
| `survival_times` | 0.18 | 2.77 (2.7-2.9) | 2.39 (2.3-2.4) | 0.21 | 7.09 (6.3-7.5) | 2.23 (2.2-2.3) |
| `template_matches` | 0.32 | 3.95 (3.7-4.2) | 2.45 (2.4-2.8) | 0.25 | 6.93 (6.5-7.2) | 2.67 (2.4-3.5) |

## Where the time is
From `--profile` and `perf` of a slightly earlier build. None of these was mended.

| Program | Cause |
|---|---|
| `loaded_dice` | A sparse vector keeps a run of 24 bytes for each entry, so every pass goes entry by entry, and each trip deals the entries out three times. Storing a vector as one row would change the stored form and the bits of sums |
| `contact_epidemic`, `emission_image`, `rotating_shifts` | An operator's set-up: 449 and 168 ms for the first two. It is some twenty passes, and none takes a tenth |
| `fading_echoes`, small | A store to one moving element binds its sweep afresh: 1.2 microseconds a trip, over some thirty functions |
| `aftershock_rates` | Uneven work, for which the tiles wait a third to a half of the time |
| `river_erosion`, `heat_budget`, `receiver_functions`, `page_visits`, `shop_orders` | Updates and reductions by key, and their `Deliver` |
| `template_matches` | A window's sum in `f32` |
| The chains | The update of the histograms takes half of the busy time. The twin runs all of one chain's steps while that is in cache |
