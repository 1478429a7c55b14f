# Combinations of reductions, before loops were in the IR

This is the baseline for [a tree of loops](a-tree-of-loops.md). All figures are Tessel's time over its twin's at 20388423, as medians of three alternating runs, on a Sapphire Rapids Xeon of 32 cores.
**The host's load was 25 to 40,** so a ratio on eight processes may be off by half. Those on one process repeat within a fifth.

## Twenty-one programs with OpenMP twins
Whole commands, on eight processes. The geometric mean is 3.67. `fading_echoes` meets subnormal numbers, which cost far more here than on the Zen 4 where it took 2.4.

| | Small | Large |
|---|--:|--:|
| `alternating_lines` | 2.53 | 2.77 |
| `check_digits` | 3.07 | 1.29 |
| `deepest_fall` | 4.63 | 2.45 |
| `emission_image` | 2.1 | 1.89 |
| `fading_echoes` | 25.5 | 9.82 |
| `heat_budget` | 2.35 | 1.58 |
| `laser_beam` | 1.83 | 1.63 |
| `lattice_flow` | 3.29 | 2.05 |
| `loaded_dice` | 4.42 | 10.5 |
| `page_visits` | 2.59 | 2.29 |
| `particle_in_cell` | 2.64 | 1.06 |
| `picture_blocks` | 6.62 | 6.17 |
| `pixel_levels` | 3.32 | 1.76 |
| `rotating_shifts` | 1.27 | 2.22 |
| `shop_orders` | 4.07 | 5.48 |
| `similar_songs` | 1.93 | 1.72 |
| `soft_focus` | 1.73 | 1.4 |
| `topic_mixing` | 3.1 | 3.03 |
| `warp_distance` | 2.55 | 5.01 |
| `warp_distance_dense` | 3.33 | 4.95 |
| `warp_either_way` | 494 | 258 |

## `bench/reductions.py --summaries`
On eight processes the mean was 1.24 with 50,000 values each. With 4,000,000 it was 2.35, but builds ran beside it.
On one process the means are 1.54 and 1.56, so the kernels are slow, and the messages are not. Each cell is small / large.

| | Whole | Rows | Columns | Keys |
|---|---|---|---|---|
| `histogram` | 1.5 / 1.4 | 1.4 / 1.4 | 1.7 / 1.3 | 1.7 / 2.2 |
| `top16` | 1.7 / 1.4 | 0.8 / 0.9 | 0.4 / 0.7 | 0.8 / 1.2 |
| `moments` | 4.5 / 2.3 | 3.2 / 2.2 | 1.9 / 2.3 | 1.8 / 2.0 |
| `longest_run` | 3.6 / 2.6 | 3.5 / 1.6 | 1.1 / 1.8 | 2.0 / 2.0 |
| `together` | 2.2 / 1.9 | 1.2 / 1.0 | 0.5 / 1.0 | 1.2 / 2.0 |
