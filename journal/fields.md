# Twelve more programs, on fields

Do the loop compiler's mechanisms carry over? Its maintainer wrote twelve programs with their twins (`bench/everyday/programs/fields`), all before timing any, and
then timed seventy one-line statements in cache. Five of the twelve took over twice their twin's time on one kind of processor or both, and `explain` warned of none.
One constant of `phase_shift` was changed afterwards, since ties at a threshold made its checksum depend on rounding.

Times are over the twin's, on one core of a loaded Zen 5, as the best of two to six alternating runs; so trust only the large changes. *AVX2* builds both sides for that level.

| Cause | Cure | Program | Before | After | AVX2 before | After |
|---|---|---|--:|--:|--:|--:|
| GCC vectorises no loop that loads a `bool` | Load bytes; in a reduction's eight lanes, one word | `coastal_diffusion` | 6.5 | 1.1 | 2.8 | 1.8 |
| A statement that read its target's pivot row stored all its results aside | Copy the row and the column instead | `elimination` | 5.3 | 1.4 | 4.8 | 1.7 |
| | | `shortest_paths` | 2.4 | 1.4 | 2.2 | 1.4 |
| GCC vectorises no call under a condition | Call first, choose afterwards | `phase_shift` | 2.2 | 1.1 | 2.3 | 1.4 |
| AVX2 cannot convert to 64-bit integers, and only loops without stores had the way round | All loops that can be run again have it | `rotate_image` | 1.2 | 1.0 | 3.5 | 1.3 |
| A triangle was a masked square | The mask bounds each row | `kendall_tau` | 9.0 | 6.7 | 8.6 | 4.7 |
| A lane stored under a mask stayed in memory; `sign` had two comparisons | Store it always; one comparison | `kendall_tau` | 6.7 | 1.8 | 4.7 | 2.5 |

## Choices
**Slices.** Lowering could have stored the pivot's row in an array of its own. But that array is read even where the statement's region is empty, which
makes errors that the program does not have, and it costs a second exchange. The runtime already copies operands that lie elsewhere, so the plan only marks these as ones that it must.

**Calls under a condition** are made at every index for `if ... then ... else`, but not under `where`. Scalar, `a^b` costs about 53 ns for each index that wants it, and in
vectors 6 ns for every index. So a mask that is true less than a ninth of the time would lose, and masks often are that rare. `explain` says so instead.
GCC moves the call back into its branch unless told not to. That flag seemed to cost `elastic_wave` 10 to 20%, so only programs with such calls get it.

**Bounds from a mask** leave the mask in place and start at a multiple of eight, so each element keeps its lane and no bit changes.

## What failed
- Making a failed `int(x)` give 0 by `?:` doubled the time of `channel_histograms`. By a mask of bits it costs nothing.
- **Keeping the zeros** of an array that each trip declares and fills at a stride took `prolongation` from 3.3 to 3.1, and put the array in every checkpoint. It was removed in 2bebf60.
  That program needs its reader unrolled by the stride, with two stores in one sweep. As four strided sweeps it would pass over `u` twice, so that was not built.
- **Spreading the prefetches over a pipeline's stages.** On `grid` at one process the first stage of the main job does little but wait for `r` and `p`, and the last touches no new memory.
  So the generated kernels were edited by hand, to have later stages fetch the first one's next block. Medians of twenty runs side by side, in ms an iteration: 50.8 as they
  are, 48.4 with one array for each stage, 47.4 with none for the first, and 47.0 with those into the second-level cache. That is under 10%, so it was not built.
  Of 50 ms the dense stages took 36, the two products 10, testing the fed vector for infinities 2 and clearing a column 1.4; the rival took 41 in all.
- Prefetching costs a sweep that fits the cache about 20%, so one of up to 32,768 elements now does none. That took `heated_plate` from 2.4 to 2.0.

## Still slow
- `point_sources` and `heated_plate` pay about a microsecond a trip to walk the plan, spread over twenty functions of which none takes over a tenth.
- A function with an early `return` around `exp` is scalar on AVX2.

## What each older mechanism buys
Each was switched off in turn, to find those that could go. Only one could: a rule that took the branch out of a bisection, which no everyday program used and which
bought a binary search 11%. Times without it, over those with it:

| Open loops in lanes | Followers of one pointer | Spare arrays | Skipping idle trips | Speculative conversions, on AVX2 | Results straight into their target | Fission |
|---|---|---|---|---|---|---|
| 5.5 (`kepler_orbits`) | 1.2 to 1.4 (the waves) | 1.5 to 1.8 (diffusion) | 1.75 (`trace_modes`) | 4.4 (`amplitude_histogram`) | 1.26 (`sta_lta`) | 1.1 (`grouped_slopes`) |

Open loops had a second kind of fission of their own, which went into the first.

## Targets that had never been measured
At 0a6d433, on an otherwise idle 32-core EPYC with AVX2, from three alternating runs; the guards on the loaded Zen 5, from seven.

| Target | Measured | |
|---|---|---|
| `grid` on one process within 1.05 of the rival | 1.47 (1.44-1.54), solving 100 iterations; answers not checked | **missed** |
| The same on eight | 0.94 (0.93-1.08); the last pair's answer checked | met |
| The textbook form within 1.2 of the two-sweep form, solving on 32 | `grid` 1.16, `rays` 1.09 (0.89-1.23), `skew` 1.13, `latency` 1.31 (1.19-1.36); answers not checked | **missed** on `latency` |
| The main job compiles in 1 s on 8 cores | 2.05 s, with a run of one tiny iteration | **missed** |
| No program 1.1 times slower with fusion | Best of three, ten programs at a time: `station_signals` 2.0, `synthetic_noise` 1.7, and at least four more up to 1.3 | **missed** |
| Four times faster on 8 processes | 2 of 67; the median is 3.1. Even `welford_variance` gets only 3, so the 8 cores may have been threads of 4 | **missed** |
| Memory within 1.5 | 85 of 89; `sta_lta` 2.7, `polarization` and `label_spreading` 2.0, `noise_correlation` 1.6 | **missed** |
| No guard slower than c15c021 | `kahan_rows` 0.54, `heat_diffusion` 0.92, `welford_variance` 0.99, `plain_product` 1.02 (0.72-1.25) | met |

The two that fusion clearly harmed both divide 64-bit integers beside `exp` or `cos`, and AVX2 has no such division, so the whole loop was scalar. A loop is now cut around
the division on every processor, which costs AVX-512 nothing that shows. Built for AVX2 they then took 0.99 and 0.95 of their unfused times (best of seven). Fusion and memory have [since been measured again](short-rows-and-long-shifts.md).
