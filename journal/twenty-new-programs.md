# Twenty new programs, when first run

Tuning program by program had twice failed to carry over. So after the loop IR, private loops and storage by density were in, twenty programs were written
from the manual alone, without the compiler's source, `explain` or a profile. The goal was a mean of 1.3 times their OpenMP twins' time.

**They took 2.07 times as long on one process, and 2.41 on eight.** One twin was too slow; allowing for that, the means are about 2.2 and 2.6.
Every answer was right. They are the groups `summaries` and `models` of [bench/everyday](../bench/everyday/README.md).

## The first run

Tessel at d996d28b, on a 32-core Zen 3 (AVX2) with no other work. A time is a whole command's, with kernels cached. Two programs ran at once, each on eight cores of its own.
Both repeats are shown. A third was lost, since the limit on a repeat's time was set too tight. Times on eight threads varied by up to 2.3 times, so trust only their large ratios.
Sizes were chosen from the twins' times alone.

| Program | Twin, 1 thread, s | `-n 1` over that | Twin, 8 threads, s | `-n 8` over that |
|---|--:|--:|--:|--:|
| `azimuthal_gaps` | 3.30 | 1.49, 1.39 | 0.44 | 2.31, 2.18 |
| `b_values` | 1.03 | 1.26, 1.17 | 0.24 | 1.38, 1.29 |
| `crustal_thickness` | 2.70 | 3.29, 3.12 | 0.57 | 3.28, 3.21 |
| `dry_spells` | 1.63 | 3.49, 3.46 | 0.41 | 2.98, 3.65 |
| `ensemble_ranks` | 2.30 | 3.20, 3.03 | 0.40 | 3.92, 2.51 |
| `monthly_anomalies` | 2.26 | 1.35, 1.35 | 0.61 | 1.45, 1.47 |
| `peak_motions` | 1.65 | 0.93, 0.81 | 0.35 | 1.15, 1.35 |
| `phase_stack` | 13.09 | 0.89, 0.90 | 2.55 | 0.80, 0.55 |
| `storm_shapes` | 3.29 | 1.22, 1.24 | 0.58 | 1.19, 0.94 |
| `variogram` | 4.23 | 2.83, 2.54 | 0.60 | 3.84, 3.48 |
| `groundwater` | 1.77 | 1.16, 1.45 | 0.36 | 1.23, 1.36 |
| `group_arrivals` | 1.19 | 4.19, 3.96 | 0.30 | 3.61, 3.96 |
| `keep_edges` | 2.25 | 1.04, 1.04 | 0.41 | 1.31, 0.87 |
| `ocean_drift` | 2.25 | 1.08, 1.04 | 0.50 | 1.21, 1.24 |
| `response_spectra` | 2.88 | 5.71, 5.73 | 0.50 | 5.36, 4.97 |
| `rock_facies` | 2.22 | 5.10, 5.11 | 0.34 | 4.31, 4.68 |
| `site_response` | 2.63 | 5.38, 5.44 | 0.47 | 5.30, 4.48 |
| `spectral_elements` | 1.83 | 6.53, 4.68 | 0.32 | 14.02, 16.46 |
| `spring_lattice` | 1.91 | 1.46, 1.82 | 0.31 | 7.62, 6.88 |
| `tsunami` | 2.65 | 1.38, 1.14 | 0.43 | 1.32, 0.97 |
| Geometric mean of the first ten, `summaries` | | 1.71 | | 1.85 |
| Of the last ten, `models` | | 2.52 | | 3.13 |
| Of all | | **2.07** | | **2.41** |

The row of `phase_stack` flatters Tessel. GCC had vectorised its twin for AVX-512, where it was checked, but not for AVX2. The mended twin is 3.8 times
as fast when built for AVX2, so the true ratios are near 3.4 and 2.5. That is an estimate; it was not timed again on the Zen 3.

Stencils, the library's solver, a sparse product, and reductions with a few scalars by key or along long rows are within 1.5. Twelve programs are not.

## Causes

They are ranked by the product of their programs' ratios, which is their weight in the mean. Experiments ran on a busy Zen 5 (AVX-512), with a build of a few commits earlier,
and give the least processor time of four runs of a tenth of the steps, on one process. A cause without a gain was only seen in `explain` or a profile.

| | Cause | Programs | Evidence |
|--:|---|---|---|
| 1 | **A scatter's `+=` is a general sum by key, planned anew on each trip,** even if its subscripts never change and nearly all lie in the tile's own range. `4 * e + i` is not seen as strides. | `spectral_elements`, `spring_lattice` | On eight processes, `SortedTable` and `Bins::locate` take 38% and 44% of the samples, and every pair exchanges a message. Two processes scale well. Five strided statements gain 1.9 on one process, and 5 in busy time on eight |
| 2 | **`abs` of a complex number pays for a nearly half-ulp `hypot`:** SLEEF's in these experiments, and an inline one in the first run. | `phase_stack`, `group_arrivals` | `sqrt(re^2 + im^2)` gains 6.8, which matches the twin, and 1.4. The rest of the second is probably that the product, the transform and the maximum are three passes over memory, where the twin stays in cache |
| 3 | **A block's loop over only its own variables runs in step,** a pass for each trip. | `response_spectra` | `u`, `v` and `peak` become arrays. `omega` and its division are computed on each trip: a table gains 1.4. On eight processes every trip also fetches `ground` by message |
| 4 | **A member of `each` pays the whole runtime for each small pass,** even to store one element. | `site_response` | With 16 cells in place of 1,500, 77% of the time remains. The same work in 16 times longer columns gains 3.7 |
| 5 | **A private loop keeps a short inner loop, and its small array as a distributed one.** | `rock_facies` | Writing out `for k in 0..4` gains 1.5. The other factor of 3 is not explained. The twin keeps its pointers in bytes, for one well at a time |
| 6 | **States down columns are 64 bits wide, and the reduced dimension is cut.** | `dry_spells` | `i32` fields gain 1.4, or 1.7 without AVX-512. With it the program matches its twin. Eight processes send 6.5 MB of states a trip. The twin never combines, so it needs two fields of the four |
| 7 | **Square roots that ignore one index are not hoisted out of its loop** (likely, not confirmed). | `crustal_thickness` | Both cures by hand hit cliffs, below |
| 8 | **A mean by a computed key takes one element at a time,** and a triangle's tiles are unequal. | `variogram` | The same arithmetic without the key is 3.7 times as fast. The busiest of eight tiles has 1.4 times the mean's work |
| 9 | **`moments` along rows of 50 is left scalar.** | `ensemble_ranks` | `explain --vectors` says so. Two plain sums gain 3.4, and match the twin |
| 10 | **States by key go to the results' owners before they are finalised,** though one tile has all of a key's elements. | `azimuthal_gaps` | 16 MB a trip on eight processes, for 0.8 MB of results |

Wrong guesses: that `response_spectra` waits for memory (arrays that fit the cache gained nothing); that `min_at` of a small array is the cost of `rock_facies`,
a branch that of `dry_spells`, and a 64-bit key that of `variogram` (no gain from any).

## What was mended

The times are processor seconds for a tenth of the steps, the least of twelve runs, old and new in turn. The Zen 5 had a load of about 90, and single runs of
the same kernels differed by up to 1.6. No program here has two of the changes to gain from, so each gain is that change's own. Each printed what it had before.

| Cause | Change | Program | Before | After | Gain | Without AVX-512 | Twin, one run |
|--:|---|---|--:|--:|--:|--:|--:|
| 2 | `hypot` is one scaled root, without its correction | `phase_stack` | 0.55 | 0.30 | 1.8 | 1.7 | 0.28 |
| | | `group_arrivals` | 0.40 | 0.31 | 1.3 | | |
| 1 | A sorted table keeps its numbering while its keys repeat | `spectral_elements`, `-n 8` | 3.89 | 2.32 | 1.7 | | 0.13 |
| | | `spring_lattice`, `-n 8` | 1.36 | 0.91 | 1.5 | | |
| 3 | A loop over a block's variables is private, and formulas that no trip changes are stored first | `response_spectra` | 0.66 | 0.32 | 2.1 | 2.0 | 0.22 |
| | | the same, `-n 8` | 0.95 | 0.47 | 2.0 | | |
| 5 | A short loop that stores is unrolled inside a private one | `rock_facies` | 1.09 | 0.41 | 2.7 | 2.5 | 0.21 |
| 9 | Short rows that go side by side are prefetched | `ensemble_ranks` | 0.77 | 0.48 | 1.6 | | 0.16 |

**2.** In twenty million pairs over the whole range the error was at most 1.17 units in the last place; it had been 0.75. There is still no branch and no fused product, so all processors and the interpreter agree.

**1.** The table compares each block's keys with the last use's, so the compiler need prove nothing, and any reduction by key gains. If they part halfway, the states so far are copied to
their new places. The pieces are the same as a fresh table's, so a recovery changes no bit. Switching to a direct table when keys prove local was rejected for that: it sends other pieces.
A table that is used once keeps nothing. One that is used again keeps 14 more bytes for each element, and its states. Keys that always change are noted on the 2nd, 3rd, 5th, 9th... use.
This does nothing on one or two processes, where the table is direct. **Most of this cause remains:** `4 * e + i` is still not five strided statements, and every pair still exchanges a message.
Strides would change the order of additions, the sign of a zero whose terms cancel, and which index an error names.

**3.** The first rule took every such loop, and eleven other loops were timed under it. Horner's rule and a complex recurrence gained 2.2 to 2.7, and six changed little. But `exp` under a condition lost 2 to 2.5, and a remainder
of integers perhaps 1.5, since only sweeps get straight code. Those stay in step, as do calls and shifts. The cure is to put private loops through the loop IR. The stored formulas were not timed apart.

**5.** `cost[k] = ...` copies the small array, and with a varying `k` it stayed in memory. GCC had not unrolled the loop.

**9** had the wrong cause. The loop is in vectors, though `explain --vectors` says otherwise, and waits for memory. Making the lanes' count a scalar, as columns do, to spare `moments` its divisions,
gained nothing (0.66 to 0.91 s against 0.77 to 0.83) and slowed `locate_events` from 0.53 s to 0.87. It is in the commit "Prefetch short rows, and share their count", and was removed.

**4 is not mended.** Kernels are a fifth of `site_response`, and no function of the runtime is over 8%. About half of the rest is binding `surface[t] = v[0]` anew on each trip, since an anchor
that moves cannot slide as an operand does. Sliding it might gain 1.5. More needs a member's whole loop as one kernel.

## What the manual led one to expect

Nothing was refused. All twenty passed `tessel check`, and matched their twins, as first written. The surprises were all of speed.

- The manual says that `explain` warns where a loop by hand would spare over a fifth. It warned of none of the eleven programs above 2, and said of four of them that every pass runs in vectors.
- Two natural attempts to speed up `crustal_thickness` made it far slower: 15 times with its roots in tables over `[Stations, Ratios, Quakes]` and `[Stations, Quakes]`,
  and 10 times with `for q in Quakes { [...] stack += ... }`. Of the first, `explain` still says that every pass runs in vectors.
- "Write them as the textbook does" suggests that an oscillator for each index is a private loop. That it runs in step is said, but under Blocks.
- `each` is advised for many members that fit in memory, with no word of what a small pass costs: about 2 µs for a trip of four statements.
- A gather "remembers the pattern". A reader expects the same of the scatter beside it.
- On two processes, `spring_lattice` copies all of `position` on every trip, 4 MB, where eight processes send 84 KB.
