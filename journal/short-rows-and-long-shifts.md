# Short rows and long shifts

**Problem.** Eight everyday programs took over twice their twin's time, four took over 1.5 times its memory, and nobody had shown that fusion slows none. Their profiles,
and twelve one-line statements over tables with 3 to 256 columns, showed five general causes. Figures are processor time on one core of a heavily loaded Zen 5, as the best of
three to five alternating runs. The same binary varied by 15% and more, so trust only the large changes.

| Cause | Cure | Seen in | Before | After |
|---|---|---|--:|--:|
| A shift or window that a `param` decides made each tile copy all that it read | Ghosts that are sized at launch | `sta_lta` | 833 MB | 303 MB |
| | | `polarization` | 126 MB | 101 MB |
| | | `long_filter` | 103 MB | 75 MB |
| Each row paid for starting a loop, and one shorter than a vector was scalar | Rows that lie end to end run as one | `y = 0.5 * y + x`, 3 columns | 0.23 s | 0.06 s |
| | | `y = exp(-x - y)` | 2.35 s | 0.35 s |
| Fused with a reduction, such a statement was scalar again | Cut the loop between long calls and lanes | the same, and `sum(y)` | 2.40 s | 0.71 s |
| A mask was tested even between the bounds that it implies | A second version of the vector, without the test | `kendall_tau` | 0.215 s | 0.177 s |
| | | built for AVX2 | 0.449 s | 0.337 s |
| Of 20 short lines, 16 went side by side and 4 were scalar | The last eight overlap those before | `locate_events` | 0.405 s | 0.368 s |

## Choices
**Long shifts.** Making the `param` a constant would also let the shift fuse, but the manual promises that changing one recompiles nothing. One copy for all of an array's shifts would
leave `sta_lta` at 1.8 times its twin. So main first works out each distance (`passes/far_shifts.cpp`), and an array takes those of up to 16, or a quarter of a tile. An array that already
has ghosts for literal shifts takes none, or a stencil would send the wide ones on every trip. Shifts of that kind are still copied, and `explain` says so.

**Joined rows** leave out loops with lanes, since an element's lane follows from its place in its row, and fusion may change no bit. That made fusion up to 4.4 times slower than
none, until the loop was cut. The cut costs long rows 2 to 10%, which we took for a gain of 3 to 6 times on short ones. A reduction under a mask is not cut, since its rows would lose their bounds.

## What did not help
- Speculative conversions in a reduction along dimensions: `bootstrap_ratio` on AVX2 went from 0.22 s to 0.24. They were tried without a way to recover, and not kept.
- Leaving the mask untested in such reductions changed nothing on a band of width 1,000.
- The cure that `explain` gives for `locate_events`, stations first, takes it only from 0.40 s to 0.35, since its rows then have 20 elements.

## Fusion
All 89 programs ran with and without it, built for AVX-512 and for AVX2. The geometric means of fused over unfused are 0.85 and 0.88. As the best of three, three programs and seven were above 1.1,
one of them by 2.2. Each of those ran again, five to fifteen times, and then **none was above 1.07**. Only the suspects ran again, so a loss of 10 to 20% that noise hid the first time would have been missed.

That run also found `point_sources` five times slower than before: since 26d0589 every scatter found the box around its targets on each trip. The box is now kept until they change.

## Still slow
| | Over the twin | AVX2 | Why | Warned of |
|---|--:|--:|---|---|
| `point_sources` | 4.2 | 4.1 | Two thirds of a trip is walking the plan; the twin takes 16 ms in all | yes |
| `prolongation` | 2.5 to 3.2 | 3.0 | As in [fields.md](fields.md) | yes |
| `locate_events` | 2.1 to 2.7 | 4.2 | Strided loads, and twice the twin's arithmetic | yes |
| `bootstrap_ratio` | 1.6 | 2.2 | Scalar on AVX2, with longer conversions and a check of each subscript | no |
| `kendall_tau`, `beam_power` | 1.7, 1.5 | 1.9, 1.6 | | no |

`folded_stack`, `amplitude_histogram`, `markov_transitions`, `heated_plate` and `running_covariance` took 2.1 to 2.7 on this machine; `explain` warns only of the third and fourth.
Three programs still miss the memory target: `label_spreading` (1.9) as it builds its matrix, `polarization` (1.6), which stores each window's matrix, and `noise_correlation` (1.6), which holds a transform's input beside its result.

A whole reduction over rows that end in part of a vector stores its lanes one by one and then waits to load them: 12 columns take five times as long as 256. Masked loads would cure that, but GCC has
miscompiled those, so it was not tried. `explain` warns of it, and of other short rows that cannot be joined.
