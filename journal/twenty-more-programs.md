# Twenty more programs

Does Tessel's speed carry over to programs that it was not tuned on? A newcomer who had read only the manual and the tutorial wrote
twenty, ten from seismology and ten from statistics, each with a one-core C++ twin. All were written before any was timed, and none was
respelt. Some sizes were changed before Tessel first ran, to bring the twins near 0.1 to 0.4 s.

## The first run

    taskset -c 20-22 bench/everyday/versus.py seismology statistics -n 3 --repeats 3

The compiler was that of commit af43dfa. The run had three cores of a shared 32-core machine whose **load average was 110**, so the
figures are rough: a twin's own time varied up to twofold between runs. *Time* is Tessel's on one process over the twin's, as the median and
range of three. *Memory* is its peak over the twin's plus 32 MB, and *-n 3* its time on three processes over the same twin.

| Program | Twin, s | Time | Memory | -n 3 |
|---|--:|--:|--:|--:|
| seismology/aic_picker | 0.156 | 1.13 (1.03-1.37) | 1.47 | 0.35 |
| seismology/beam_power | 0.275 | 1.78 (1.54-2.81) | 3.42 | 0.73 |
| seismology/despike | 0.235 | 0.58 (0.48-0.68) | 0.84 | 0.33 |
| seismology/eikonal_times | 0.088 | 1.70 (1.62-1.96) | 0.36 | 1.39 |
| seismology/locate_events | 0.148 | 5.46 (4.91-6.87) | 0.33 | 2.54 |
| seismology/nmo_stack | 0.367 | 2.63 (2.59-4.03) | 0.89 | 1.31 |
| seismology/noise_correlation | 0.080 | 1.15 (1.02-1.33) | 1.54 | 2.12 |
| seismology/polarization | 0.173 | 1.16 (1.03-2.58) | 1.94 | 0.61 |
| seismology/spiking_deconvolution | 0.149 | 0.89 (0.77-0.99) | 0.91 | 0.58 |
| seismology/sta_lta | 0.113 | 2.54 (1.40-2.64) | 2.70 | 0.89 |
| statistics/bootstrap_ratio | 0.140 | 1.74 (1.30-2.04) | 0.34 | 1.03 |
| statistics/cusum_alarms | 0.119 | 1.42 (1.42-1.65) | 1.19 | 0.88 |
| statistics/gaussian_mixture | 0.151 | 1.20 (1.06-1.43) | 0.39 | 0.69 |
| statistics/grouped_slopes | 0.142 | 1.43 (1.33-1.50) | 0.93 | 0.71 |
| statistics/k_means | 0.163 | 2.19 (1.91-3.00) | 1.07 | 1.20 |
| statistics/kendall_tau | 0.138 | 7.89 (7.13-8.25) | 0.32 | 3.78 |
| statistics/kernel_smoother | 0.138 | 0.80 (0.79-0.83) | 0.32 | 0.45 |
| statistics/label_spreading | 0.165 | 1.76 (1.22-1.81) | 2.00 | 1.33 |
| statistics/logistic_regression | 0.146 | 1.85 (1.23-2.41) | 1.26 | 1.36 |
| statistics/metropolis_chains | 0.186 | 0.25 (0.22-0.38) | 0.33 | 0.31 |

**The geometric mean is 1.52, and the worst 7.9.** There was no wrong checksum, crash or hang, on one process or on three. The compiler
accepted all twenty as first spelt.

The twins are plain C++. They call the C library's scalar `exp` and `log`, `despike` uses `nth_element`, and `noise_correlation` has a
radix-2 transform of its own, not FFTW. That favours Tessel in those programs.

## The five above 2

`tessel explain` warned of none of them. The causes are read from its plan and from the programs, and were not confirmed by experiment.

| Program | The line that `--profile` blames | Share | Likely cause |
|---|---|--:|---|
| kendall_tau | 8: `sum[i in Sample, j in Sample where j < i](...)` | 100% | A masked pass over the whole square; the twin visits half, and takes one sign of a product |
| locate_events | 19: `variance[s in Stations](...)` | 95% | The library's variance over rows of only 24; the twin sums residuals and their squares |
| nmo_stack | 21: `amplitude += lerp(data[m, h, k], ...)` | 82% | The loop over offsets runs in step, as passes with a gather, not for each element |
| sta_lta | 11 to 13: the masked `min` | 65% | The running energy of every trace is stored; the twin keeps one row, and stops at the first trigger |
| k_means | 14: `min_at[k in Clusters](sum[f in Features](...))` | 78% | The inner sum is a pass of its own, so all the distances are stored |

The manual says that a loop in a block is fastest if each index "reads no other's" elements. The loop of `nmo_stack` reads only an array that it
does not change, so its author expected the fast kind.

## What was mended

Only a loop whose trips differ by index was tried as a function. Now one that is the same everywhere is too, if it looks values up and every read follows
the block's own index in its first dimension, so that no tile needs a whole array. `nmo_stack` went from 1.10 s of processor time to 0.22. Other such loops
stay in step, where they vectorise.

The other four are not mended. They want a mask that narrows a loop's bounds, short lines taken side by side, a fold that can stop, and a reduction inside another's loop.

## Calling Tessel from existing code

The solve of an implicit heat equation was handed over from SciPy, and from Fortran, following `docs/calling.md`. The Python version ran at
once, and agreed with SciPy to 5e-15. Also right were replacing the matrix in four formats, strided and single-precision guesses, and a `LinearOperator`.
The document now covers these stumbles:

- It did not say how to make `import tessel` work.
- An `inout` array of integers fails with NumPy's message about casting, which does not name the argument.
- It showed only coordinates for Fortran, not compressed rows.
- Fortran's `ja` and `a`, declared with room to spare, are refused. The message speaks of `indptr` and counts from 0, and does not say to pass `a(:nnz)`.
- `tessel_get` into a `logical` does not compile.
- It did not say that an argument lasts for one call. A tolerance that is put once silently goes back to its default.

Since then the first message names the argument, `tessel_get` takes a `logical`, and compressed rows may have room to spare.
