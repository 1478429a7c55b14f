# Twelve more programs

**The question.** The mechanisms that mended [the twelve studies](twelve-fresh-programs.md) are in. Do they carry over to programs that nobody has seen?

**The answer. Only in part, and every target is missed.** Twelve new programs took **2.76** times as long as their OpenMP twins when first run, where the studies had taken 3.45.
Six are above 3 at one size or both. Every checksum was right, and nothing crashed.

| Tessel's time over the twin's, on 8 | Geometric mean | In each run | Worst | [Earlier](programs-after-one-sweep.md) | Target |
|---|--:|---|---|--:|--:|
| The twelve `projects`, first run | **2.76** | 2.76, 2.68, 2.72 | 11.07, `photon_transport` | | 1.4, 3 |
| The twelve `studies` | 2.02 | 2.01, 2.06, 2.03 | 4.31, `packing_grains` | 2.01, 5.2 | 1.4, 3 |
| Twenty-one programs that are kept outside the project | 1.59 | 1.59, 1.60, 1.57 | 8.19, `loaded_dice` | 1.63, 7.2 | 1.25, 2 |
| 4,000 Metropolis chains | 2.4 | 1.30/0.59, 1.50/0.63, 1.44/0.59 s | | 2.4 | 1.3 |
| Summaries against MPI, small | 1.26 | 1.38, 1.07, 1.30 | 3.65, `moments/whole` | | 1.05, 1.3 |
| Summaries against MPI, large | 1.18 | 1.11, 1.26, 1.18 | 2.07, `moments/keys` and `together/whole` | | 1.05, 1.3 |

The earlier figures are from another such machine, where each run was confined to eight processors, so the small differences show no change.

## Method

A model wrote the programs and their twins from `docs/language.md` and `docs/performance.md`, without reading the compiler, other programs or this journal's analyses.
They are the group `projects` of [bench/everyday](../bench/everyday/README.md). Five declare a reduction. All twelve passed `tessel check` as first typed, and none was dropped or respelt.
Only the counts of steps changed, by the twins' times. They were committed (e64934c9) before any timing of Tessel, and no change to Tessel was made for them.
Their answers agreed in the interpreter at a tiny size, and on 1, 3 and 8 processes.

The figures are of e7b0391b, built from source on an idle virtual machine with 32 processors of an AMD EPYC (Zen 3), as were the twins. Times are of whole commands, after one untimed run that cached the kernels.
The twin on 8 threads and Tessel on 8 processes took turns three times. A mean is over the medians of each program's two sizes. A short script made just those runs, with the commands and checks of the comparison scripts. These repeat it:

    bench/everyday/versus.py projects studies                               # the large sizes, in the column "over 8 threads"
    bench/everyday/versus.py photon_transport --set n=2000 --set steps=1000 # a small one
    bench/reductions.py --summaries -n 8 --batch 0.05

**The 2.76 flatters Tessel somewhat.** The twins were sized by their time on one thread of another machine, to take about 0.25 s on eight. They took 0.22 to 1.19 s, and some varied twofold; why was not examined.
Against each twin's best run the mean is 3.01.

## The new twelve

| Program | Small, ratios | Twin, s | Large, ratios | Twin, s |
|---|---|---|---|---|
| `coulomb_stress` | 1.80, 1.16, 1.74 | 0.79, 1.04, 0.82 | 1.82, 1.99, 1.42 | 0.72, 0.65, 0.93 |
| `double_differences` | 2.94, 2.22, 2.56 | 0.56, 0.55, 0.62 | 3.06, 2.73, 2.59 | 0.41, 0.35, 0.45 |
| `ensemble_filter` | 5.82, 5.63, 5.21 | 0.89, 0.85, 0.95 | 6.64, 5.93, 7.05 | 0.40, 0.36, 0.31 |
| `halo_shapes` | 2.41, 2.76, 2.25 | 0.48, 0.39, 0.48 | 1.35, 1.44, 1.50 | 0.36, 0.34, 0.33 |
| `hydrothermal_cells` | 1.39, 1.47, 1.35 | 0.71, 0.74, 0.65 | 1.86, 1.93, 1.82 | 0.34, 0.22, 0.31 |
| `ion_channel` | 3.27, 3.02, 4.39 | 0.28, 0.27, 0.29 | 3.15, 3.08, 4.36 | 0.25, 0.24, 0.27 |
| `love_dispersion` | 4.31, 4.26, 4.66 | 0.27, 0.28, 0.29 | 3.80, 3.88, 3.27 | 0.27, 0.28, 0.29 |
| `noise_spectra` | 3.48, 2.38, 4.39 | 0.52, 0.77, 0.42 | 3.44, 3.47, 1.61 | 0.51, 0.46, 1.19 |
| `photon_transport` | 11.07, 11.17, 8.86 | 0.38, 0.36, 0.41 | 5.29, 5.12, 4.71 | 0.35, 0.38, 0.33 |
| `radar_coherence` | 3.86, 4.02, 4.22 | 0.86, 0.87, 0.79 | 2.90, 2.97, 3.04 | 0.55, 0.58, 0.58 |
| `telemetry_gaps` | 1.19, 1.30, 1.64 | 0.39, 0.45, 0.42 | 1.27, 1.36, 1.32 | 0.31, 0.34, 0.36 |
| `tide_constituents` | 1.46, 1.58, 1.51 | 0.48, 0.57, 0.48 | 1.31, 1.47, 1.46 | 0.33, 0.38, 0.36 |

### Why the slow ones are slow

The profiles are from a busy machine, on one process unless it says otherwise, so only their shares and counts mean much. Most were taken before the timing above, but after the programs were committed.
A trial is a scratch copy with one thing changed, and gives the best of five runs.

| Program | Where the time goes | What `explain` says |
|---|---|---|
| `photon_transport` | The walk adds to a shared tally, so its trips run in step, over all the photons until the last has stopped: 150 trips a batch. On 8 processes each has two rounds, which are 95% of the small size's time | It lists the loop's passes, but its summary is "2 rounds and 6 passes an iteration", where 250 rounds were counted |
| `ensemble_filter` | On 8 processes, three statements that read `wind[m, 8 * s + 4]` each send 45 MB a cycle, which is seven eighths of the array, and take 53%. The forecast itself takes 4% | No warning |
| `love_dispersion` | The root finder takes one index at a time, yet calls the four-lane `sinh` and `cosh`, which are 42% of the samples. The twin gets both from one `exp`; so spelt, 10.0 s became 6.7 | It names the function as taking one index at a time |
| `radar_coherence` | One fused pass has 96%. The twin sums each 5 by 5 window by columns and then by rows, in single precision. With a window of one element, 9.0 s became 2.8 | No warning |
| `noise_spectra` | Half is the mean over each octave, under a mask with bounds, and a quarter is the transform. The twin takes differences of one running sum | No warning of either |
| `ion_channel` | The reduction has 98%. **The `assert` that states its precondition, as the manual advises, doubles its time:** without it 6.1 s became 2.8. The twin also skips the two zeros of the matrix | "In lanes that keep index order"; no warning |
| `double_differences` | The transposed product, two scatters over `[Pairs, Unknowns]`, has 68%, and the gather 24%. The twin does both in one pass, with four numbers at a time | It names the scatter as taking one index at a time |

`explain` gave no warning of a slow spelling for any of the twelve. In four of them the twin's author saved arithmetic that the program asks for, as a writer of C++ would; the other causes are Tessel's own.
Reductions by key did best: `telemetry_gaps` and `tide_constituents`, with skewed keys and states of their own, are within 1.3 to 1.6.
None of the causes was mended, since the source was already frozen for the release.

### What the manual left unclear

- It gives the rule by which a loop in a block runs in step, but not that a tally, `absorbed[layer] += ...`, thereby costs a Monte Carlo walk two rounds a trip, nor what to write instead.
- It recommends an `assert` in `accumulate`, and "Your own reductions" does not say what that costs.
- It says that a gather fetches just what it reads. A strided read with an offset, `wind[m, 8 * s + 4]`, wants an eighth of the array, and seven times that was sent.
- It does not say whether a window's sum shares work between neighbours.

## The other runs

| Study | Small | Large |
|---|---|---|
| `aftershock_rates` | 2.25, 2.05, 2.19 | 1.58, 2.13, 1.79 |
| `contact_epidemic` | 1.02, 1.15, 1.26 | 3.84, 2.75, 2.41 |
| `drifting_stations` | 1.76, 1.71, 1.58 | 1.38, 1.42, 1.41 |
| `hazard_curves` | 1.31, 1.29, 1.26 | 1.02, 1.20, 1.27 |
| `moment_tensors` | 1.23, 1.20, 1.16 | 1.16, 1.37, 1.36 |
| `packing_grains` | 4.34, 4.26, 4.31 | 3.56, 3.74, 3.83 |
| `read_errors` | 1.20, 1.23, 1.19 | 1.03, 1.10, 1.00 |
| `receiver_functions` | 3.22, 2.88, 4.09 | 1.88, 2.27, 2.15 |
| `river_erosion` | 4.03, 4.48, 4.02 | 3.93, 3.81, 3.80 |
| `soil_moisture` | 2.60, 2.13, 2.38 | 1.84, 2.44, 1.98 |
| `survival_times` | 2.56, 1.87, 1.83 | 2.16, 2.33, 2.02 |
| `template_matches` | 2.41, 2.82, 2.64 | 2.47, 2.64, 2.94 |

| Of the twenty-one | Small | Large |
|---|---|---|
| `alternating_lines` | 2.69, 2.71, 2.89 | 1.46, 1.48, 1.21 |
| `check_digits` | 1.83, 2.24, 2.17 | 1.52, 1.82, 1.96 |
| `deepest_fall` | 1.99, 1.88, 1.65 | 1.99, 1.85, 1.62 |
| `emission_image` | 1.34, 1.67, 1.58 | 2.11, 2.15, 2.06 |
| `fading_echoes` | 2.20, 2.63, 2.45 | 0.82, 1.15, 1.10 |
| `heat_budget` | 2.86, 2.22, 2.44 | 1.43, 1.31, 1.46 |
| `laser_beam` | 1.52, 1.49, 1.26 | 2.01, 1.77, 1.46 |
| `lattice_flow` | 1.85, 1.68, 1.63 | 1.17, 1.15, 1.17 |
| `loaded_dice` | 5.50, 5.20, 5.38 | 7.02, 8.19, 8.31 |
| `page_visits` | 1.09, 1.12, 1.14 | 1.14, 1.35, 1.57 |
| `particle_in_cell` | 1.72, 1.66, 1.78 | 1.60, 1.67, 1.64 |
| `picture_blocks` | 2.55, 1.41, 1.22 | 1.43, 1.36, 1.27 |
| `pixel_levels` | 1.65, 1.74, 2.83 | 1.43, 1.77, 1.85 |
| `rotating_shifts` | 0.90, 0.90, 0.75 | 1.65, 1.58, 1.64 |
| `shop_orders` | 2.66, 2.32, 2.05 | 3.22, 3.41, 4.05 |
| `similar_songs` | 1.08, 1.11, 1.15 | 1.31, 1.13, 1.31 |
| `soft_focus` | 1.31, 1.68, 1.25 | 1.34, 1.15, 1.22 |
| `topic_mixing` | 0.58, 0.51, 0.54 | 0.79, 0.80, 0.77 |
| `warp_distance` | 0.94, 1.05, 0.84 | 1.32, 1.39, 1.23 |
| `warp_distance_dense` | 1.02, 1.13, 0.79 | 1.27, 1.44, 1.33 |
| `warp_either_way` | 1.09, 1.12, 1.32 | 1.45, 1.39, 1.60 |

| Summary | 50,000 values a process | 4,000,000 |
|---|---|---|
| `histogram/whole` | 2.10, 1.30, 1.51 | 0.96, 1.26, 1.45 |
| `histogram/rows` | 1.93, 1.27, 1.63 | 1.06, 1.44, 1.29 |
| `histogram/columns` | 2.19, 1.57, 2.01 | 1.14, 1.33, 0.98 |
| `histogram/keys` | 1.87, 2.26, 2.12 | 1.11, 1.54, 1.30 |
| `top16/whole` | 1.12, 1.31, 1.00 | 1.29, 0.94, 1.12 |
| `top16/rows` | 1.17, 1.07, 1.08 | 0.79, 1.03, 1.10 |
| `top16/columns` | 0.25, 0.26, 0.24 | 0.78, 1.13, 0.87 |
| `top16/keys` | 0.73, 0.79, 0.78 | 0.90, 1.36, 0.99 |
| `moments/whole` | 5.08, 2.83, 3.65 | 1.19, 1.30, 1.16 |
| `moments/rows` | 2.24, 1.89, 2.02 | 0.86, 0.94, 0.90 |
| `moments/columns` | 1.37, 1.14, 1.03 | 0.82, 1.22, 0.89 |
| `moments/keys` | 1.49, 1.01, 1.47 | 1.32, 2.07, 2.24 |
| `longest_run/whole` | 3.29, 1.68, 2.85 | 1.44, 1.29, 1.67 |
| `longest_run/rows` | 3.17, 1.74, 4.16 | 1.32, 1.31, 1.67 |
| `longest_run/columns` | 0.55, 0.41, 0.68 | 0.74, 0.92, 0.88 |
| `longest_run/keys` | 1.16, 0.82, 1.52 | 1.24, 1.00, 0.97 |
| `together/whole` | 2.12, 1.40, 1.49 | 2.38, 2.07, 1.59 |
| `together/rows` | 1.15, 0.88, 0.96 | 1.07, 1.06, 1.08 |
| `together/columns` | 0.44, 0.37, 0.42 | 0.94, 1.06, 0.91 |
| `together/keys` | 1.00, 0.89, 1.01 | 1.79, 1.73, 1.38 |

The chains' twin has other random numbers, so its answer agrees only within sampling error: a mean of 0.6340 and a variance of 0.4419, against Tessel's 0.6337 and 0.4422.
