# The everyday programs, up to release 0.1.0

[The programs](../bench/everyday/README.md) came in groups, and were timed several times. This has each one's figures, and how they moved.

The groups `seismology` and `statistics` came later, and aim at no known path. Their first run is in [the journal](twenty-more-programs.md).
The group `declared` has reductions and scans that a user would declare or combine; [its first run](reductions-inside-reductions.md) had a geometric mean of 2.0.
The group `fields` has more grids, from the compiler's own maintainer; [in its first run](fields.md) five of twelve were above 2.

Measured at commit d93bed6 on a 32-core AMD EPYC (Zen 3, AVX2), one program at a time.
*Time* is Tessel's on one process over the twin's, as the median and range of three, and *-n 8* its time on eight over the same
one-core twin. *Memory* is its peak over the twin's plus 32 MB. **All 89 checksums are right. The geometric mean is 1.13, but nine are above 2, so
the command above still fails.** Tessel has by now been tuned on every group, so their first runs say more about a new program.
Of the 61 that take over 0.2 s, only 12 are four times faster on eight processes; the median is 3.1. Three use over 1.5 times the memory:
`label_spreading`, `polarization` and `noise_correlation`.

At 0a6d433 the mean was 1.16, with eight above 2, but four programs ran at once and competed for memory, so the two runs do not compare closely. Since then nine ratios have risen by more than
a quarter, and we have not found whether the code or the method did it: `point_sources` (from 2.90), `markov_transitions` (1.57), `leapfrog` (1.28), `integrate_traces` (1.04), `heat_diffusion` (0.92),
`column_medians` (1.47), and three that still beat their twins, `clock_offsets` (0.74), `row_polynomials` (0.43) and `kernel_smoother` (0.41).
For four programs it seems to be the method. Run in turn three times, 715334b and ceebf05 gave 1.15 and 1.20 on `heat_diffusion`, 1.71 and 1.63 on `markov_transitions`, 2.15 and 2.19 on `trace_modes`,
and 3.4 (3.1-3.8) and 3.8 (3.3-4.6) on `point_sources`.

| Group | Programs | Time, geometric mean | Worst | Above 2 | -n 8, geometric mean |
|---|--:|--:|---|--:|--:|
| `reductions` | 19 | 0.86 | 2.11, `trace_modes` | 1 | 0.29 |
| `sparse` | 12 | 1.30 | 2.98, `ray_matrix` | 2 | 0.49 |
| `grids` | 16 | 1.26 | 4.06, `point_sources` | 2 | 0.49 |
| `seismology` | 10 | 1.17 | 4.03, `locate_events` | 2 | 0.43 |
| `statistics` | 10 | 1.18 | 2.26, `bootstrap_ratio` | 1 | 0.45 |
| `declared` | 10 | 1.21 | 2.21, `markov_transitions` | 1 | 0.41 |
| `fields` | 12 | 1.18 | 1.68, `coastal_diffusion` | 0 | 0.46 |
| `reductions` and `grids` | 35 | 1.03 | 4.06, `point_sources` | 3 | 0.36 |
| `seismology` and `statistics` | 20 | 1.17 | 4.03, `locate_events` | 3 | 0.44 |
| All | 89 | 1.13 | 4.06, `point_sources` | 9 | 0.42 |

*Before* is Time at commit c15c021, on another machine (8 cores of a shared Xeon): three programs failed, and the other 44 had a geometric
mean of 5.6. *What it shows* names the path that was slow then, and *MB before* is what 64 processes sent in all, which was not measured again.
With checkpoints (at 11a250c), `wavefield_history` takes **2.8** times as long (2.4-2.9) as its 0.13 s without; it was 23. A guard should stay near its figure here: `--worst 2` would miss one that slid from 0.2 to 1.

| Program | What it shows | Before | Time | Memory | -n 8 | MB before |
|---|---|--:|--:|--:|--:|--:|
| reductions/channel_histograms | a mask with a key | 2.4 | 1.53 (1.22-1.88) | 0.62 | 0.37 | 650 |
| reductions/clipped_means | a mask along a dimension | 9.5 | 0.75 (0.66-0.83) | 0.64 | 0.13 | |
| reductions/clock_offsets | a named constant in a reduction's step | 12 | 0.93 (0.59-1.04) | 0.35 | 0.40 | |
| reductions/column_medians | every process sends every key's state | 1.1 | 1.85 (1.47-1.95) | 0.54 | 0.43 | 8,227 |
| reductions/folded_stack | a function call copies the state | 127 | 1.89 (1.50-1.90) | 0.31 | 0.89 | |
| reductions/gram_matrix | a dense matrix product | 111 | 0.88 (0.67-0.88) | 0.48 | 0.37 | 8,568 |
| reductions/integrate_traces | a scan along the first dimension | 24 | 1.42 (1.35-1.43) | 0.75 | 0.53 | |
| reductions/kahan_rows | guard | 0.34 | 0.17 (0.16-0.17) | 0.51 | 0.07 | |
| reductions/kepler_orbits | scalar `sin` and `cos` | 2.8 | 0.39 (0.35-0.42) | 0.35 | 0.13 | |
| reductions/kirchhoff_sum | a look-up inside a sum is stored | 14 | 1.70 (1.37-1.95) | 0.49 | 0.44 | |
| reductions/largest_fall | an ordered reduction moves the grid | 0.40 | 1.31 (1.31-1.58) | 0.78 | 0.42 | 1,455 |
| reductions/layer_propagators | a small array in a state gets no lanes | 1.4 | 0.93 (0.91-0.98) | 0.31 | 0.33 | |
| reductions/row_polynomials | a row as a small array | 47 | 0.63 (0.52-0.67) | 0.48 | 0.40 | |
| reductions/running_covariance | short loops over a state | 7.2 | 1.23 (1.17-1.24) | 0.60 | 0.25 | |
| reductions/station_signals | fusion makes a loop scalar | 3.0 | 0.48 (0.43-0.51) | 0.28 | 0.15 | |
| reductions/strongest_events | `top_k` costs k for each entry | 9.0 | 1.06 (0.63-1.08) | 0.36 | 0.78 | 305 |
| reductions/synthetic_noise | SSE calls with dirty vector registers | 22 | 0.75 (0.61-0.82) | 0.89 | 0.22 | |
| reductions/trace_modes | a state for every row at once | 8.3 | 2.11 (1.75-2.54) | 0.68 | 0.47 | |
| reductions/welford_variance | guard | 0.22 | 0.15 (0.15-0.16) | 0.36 | 0.05 | |
| sparse/amplitude_histogram | the gaps of a sparse array | 160 | 2.16 (1.67-2.53) | 0.60 | 1.39 | |
| sparse/complex_product | a complex matrix | 2.1 | 0.90 (0.75-0.99) | 1.03 | 0.25 | |
| sparse/decaying_sources | a loop makes a scattered array dense | fails | 0.87 (0.86-0.95) | 0.37 | 0.47 | |
| sparse/eight_vectors | a matrix times several vectors | 3.6 | 1.19 (0.88-1.35) | 0.84 | 0.26 | 3,842 |
| sparse/landweber | building a matrix; A'(b - A x) | 3.0 | 1.37 (1.31-1.42) | 1.48 | 0.39 | |
| sparse/latest_arrivals | a declared reduction along rows | 1.7 | 1.32 (1.21-1.34) | 0.90 | 0.36 | |
| sparse/magnitude_counts | a key makes a sparse array dense | fails | 1.78 (1.50-2.01) | 0.60 | 0.66 | |
| sparse/plain_product | guard | 1.0 | 0.78 (0.74-0.90) | 0.87 | 0.19 | 1,921 |
| sparse/ray_matrix | a matrix built in a loop | 29 | 2.98 (2.78-3.01) | 1.00 | 1.95 | |
| sparse/shuffled_band | no reordering by the graph | 1.3 | 1.25 (1.05-1.46) | 0.95 | 0.58 | 2,539 |
| sparse/single_precision_matrix | an `f32` matrix with `f64` vectors | 1.9 | 0.99 (0.95-1.03) | 0.75 | 0.33 | |
| sparse/sparse_laplacian | shifts of a sparse array | 49 | 1.21 (1.18-1.23) | 1.05 | 0.65 | |
| grids/acoustic_wave | sources, subnormals, three buffers | 4.4 | 0.98 (0.81-1.14) | 0.91 | 0.25 | 1,383 |
| grids/advection | a direction as an argument | 2.7 | 0.93 (0.83-1.07) | 0.48 | 0.28 | 1,081 |
| grids/blur_and_subsample | computing what is never read | 6.8 | 1.18 (1.13-1.22) | 0.47 | 0.88 | 7,343 |
| grids/elastic_wave | sources, subnormals, directions | 8.6 | 1.17 (1.10-1.27) | 0.76 | 0.26 | 7,546 |
| grids/heat_diffusion | guard | 1.1 | 1.25 (1.09-1.27) | 0.51 | 0.40 | 308 |
| grids/heated_plate | one element updated on each step | 2.7 | 1.32 (1.22-1.38) | 0.31 | 1.06 | 11,674 |
| grids/leapfrog | three buffers for two | 1.6 | 1.73 (1.71-1.94) | 0.31 | 0.48 | |
| grids/long_filter | a convolution | 8.2 | 1.39 (1.21-1.43) | 0.76 | 0.38 | |
| grids/point_sources | a scatter sweeps its whole target | 147 | 4.06 (3.04-4.87) | 0.31 | 3.84 | |
| grids/prolongation | a strided store, then a stencil | 4.0 | 2.18 (2.05-2.44) | 1.38 | 0.50 | |
| grids/ray_lengths | a function with a loop reads an array | fails | 1.02 (1.02-1.07) | 0.31 | 0.30 | |
| grids/recursive_filter | a recurrence along rows | 8.9 | 0.87 (0.87-0.87) | 0.79 | 0.29 | 1,199 |
| grids/reread_table | a dense file is searched for nonzeros | 3.2 | 1.04 (1.01-1.19) | 0.80 | 0.50 | |
| grids/spreading_pulse | subnormals | 3.9 | 1.29 (1.23-1.31) | 0.31 | 0.38 | |
| grids/trace_spectra | no FFT then; it now calls `fft` | 67 | 0.71 (0.57-0.91) | 0.61 | 0.60 | 2,030 |
| grids/wavefield_history | checkpoints save old layers again | 1.4 | 1.13 (1.02-1.15) | 0.92 | 0.41 | |
| seismology/aic_picker | | | 0.55 (0.49-0.70) | 1.48 | 0.23 | |
| seismology/beam_power | | | 2.27 (1.73-2.42) | 0.32 | 0.46 | |
| seismology/despike | | | 0.43 (0.38-0.46) | 0.84 | 0.18 | |
| seismology/eikonal_times | | | 1.27 (1.24-1.44) | 0.40 | 0.42 | |
| seismology/locate_events | | | 4.03 (3.96-4.94) | 0.37 | 0.91 | |
| seismology/nmo_stack | | | 1.23 (1.23-1.42) | 0.77 | 0.54 | |
| seismology/noise_correlation | | | 1.50 (1.37-1.76) | 1.57 | 1.36 | |
| seismology/polarization | | | 1.20 (1.19-1.24) | 1.59 | 0.34 | |
| seismology/spiking_deconvolution | | | 0.92 (0.92-0.93) | 0.93 | 0.35 | |
| seismology/sta_lta | | | 0.83 (0.81-0.86) | 0.98 | 0.38 | |
| statistics/bootstrap_ratio | | | 2.26 (2.01-2.32) | 0.32 | 0.73 | |
| statistics/cusum_alarms | | | 0.58 (0.58-0.61) | 1.22 | 0.22 | |
| statistics/gaussian_mixture | | | 1.10 (1.07-1.14) | 0.41 | 0.35 | |
| statistics/grouped_slopes | | | 1.59 (1.55-1.60) | 0.95 | 0.60 | |
| statistics/k_means | | | 1.51 (1.35-1.94) | 0.87 | 0.43 | |
| statistics/kendall_tau | | | 1.87 (1.34-1.99) | 0.31 | 0.78 | |
| statistics/kernel_smoother | | | 0.61 (0.59-0.62) | 0.32 | 0.25 | |
| statistics/label_spreading | | | 1.54 (1.51-1.62) | 1.94 | 1.15 | |
| statistics/logistic_regression | | | 1.48 (1.22-1.71) | 0.41 | 0.50 | |
| statistics/metropolis_chains | | | 0.59 (0.51-0.63) | 0.31 | 0.23 | |
| declared/class_evidence | | | 0.73 (0.65-0.93) | 0.53 | 0.24 | |
| declared/group_covariances | | | 1.22 (1.13-1.24) | 0.74 | 0.35 | |
| declared/largest_per_cell | | | 1.63 (1.59-1.80) | 1.24 | 0.56 | |
| declared/loudest_shots | | | 1.39 (1.29-1.53) | 0.81 | 0.57 | |
| declared/markov_transitions | | | 2.21 (1.59-2.32) | 0.64 | 0.51 | |
| declared/nearest_neighbours | | | 1.16 (1.11-1.22) | 0.31 | 0.57 | |
| declared/noise_density | | | 1.09 (1.01-1.22) | 0.79 | 0.34 | |
| declared/row_kurtosis | | | 1.09 (1.05-1.14) | 0.79 | 0.42 | |
| declared/smoothed_level | | | 1.48 (1.39-1.49) | 0.69 | 0.52 | |
| declared/zero_crossings | | | 0.77 (0.77-0.78) | 0.69 | 0.25 | |
| fields/coastal_diffusion | | | 1.68 (1.63-1.85) | 0.31 | 0.44 | |
| fields/elimination | | | 1.59 (1.31-1.78) | 0.50 | 0.72 | |
| fields/escape_times | | | 1.08 (1.07-1.08) | 0.31 | 0.54 | |
| fields/life | | | 0.85 (0.84-1.22) | 0.36 | 0.28 | |
| fields/limited_fluxes | | | 1.14 (1.12-1.17) | 0.31 | 0.39 | |
| fields/phase_shift | | | 1.26 (1.18-1.34) | 0.31 | 0.51 | |
| fields/red_black | | | 1.11 (1.05-1.36) | 0.44 | 0.39 | |
| fields/rotate_image | | | 1.16 (1.08-1.34) | 0.33 | 0.77 | |
| fields/shortest_paths | | | 1.11 (0.84-1.22) | 0.36 | 0.41 | |
| fields/sponge_wave | | | 1.13 (1.05-1.18) | 0.85 | 0.33 | |
| fields/symmetrise | | | 0.94 (0.90-1.16) | 0.75 | 0.64 | |
| fields/three_components | | | 1.39 (1.29-1.49) | 0.31 | 0.39 | |
