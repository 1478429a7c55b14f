# Twelve fresh programs

A program that nobody has tuned for should take a mean of 1.4 times as long as its OpenMP twin when first run, and none over 3.
**These twelve missed that: the geometric mean is 3.45, and the worst is 20.** Seven are above 3 at one size or both. Every checksum was right.
They were timed at commit 29b6305a, before the IR had inner loops, so they are the figure to beat and no verdict on that design.

## Method

A model wrote the programs from the README and `docs/` alone, without reading the compiler, its tests or this journal. It also wrote the twins.
They are the group `studies` of [bench/everyday](../bench/everyday/README.md). A program's top comment gives a small and a large size, and the large one is its default:

    bench/everyday/versus.py studies                                   # the large sizes
    bench/everyday/versus.py river_erosion --set n=128 --set steps=12000   # a small one

A ratio is the whole command's time on eight processes, with kernels cached, over the twin's on eight threads: the median (range) of three alternating runs.
The runs behind the table left out the runner's runs on one core. They had 8 of the 32 cores of a Xeon virtual machine with AVX-512, at a high priority, while builds kept its load at 20 to 36. The twins were compiled by GCC 12.

Two things changed before any program was timed. The numbers of steps were set from the twins' times, and `drifting_stations` got a smaller feedback, because its twin diverged. One spelling was refused (see below). Nothing has changed since.

The twins fuse loops and keep no needless temporaries. Four also use what their writer knew of the problem, which a compiler would have to find out:
- `river_erosion` turns the scatter to a neighbour into a stencil.
- `receiver_functions` puts two real traces in one complex transform, sixteen at a time.
- `contact_epidemic` knows that every row has twelve entries.
- `packing_grains` sorts by counting.

`moment_tensors` and `survival_times` keep one triangle of a symmetric matrix. `template_matches` sums in `float`, where the language keeps totals in 64 bits.

## First ratios

| Program | Combines | Small | Large | Twin, s |
|---|---|--:|--:|--:|
| `aftershock_rates` | A scan; a function whose `while` looks back | 2.52 (2.50-2.81) | **7.48** (6.58-7.84) | 0.19, 0.19 |
| `contact_epidemic` | A sparse product with hubs; a mean by key; a kept state | 1.65 (1.54-1.71) | 2.59 (2.51-2.72) | 0.17, 0.33 |
| `drifting_stations` | A recurrence of 3 by 3 matrices; a mean down columns | 1.66 (1.39-1.78) | 1.33 (1.25-1.39) | 0.25, 0.29 |
| `hazard_curves` | A declared reduction with an array state, along rows, under a mask | 1.44 (1.37-1.62) | 1.39 (1.34-1.73) | 0.27, 0.25 |
| `moment_tensors` | Normal equations by a skewed key; a look-up; `solve` | 1.31 (1.27-1.51) | 2.11 (2.06-2.31) | 0.20, 0.40 |
| `packing_grains` | A sort, a count by key, a scan and ragged loops | **20.46** (19.37-21.42) | **13.95** (9.50-14.71) | 0.21, 0.43 |
| `read_errors` | Integer windows; a scatter; a look-up in an ordered reduction | **8.32** (7.90-9.04) | 1.18 (1.02-1.25) | 0.23, 0.27 |
| `receiver_functions` | `f32` transforms; a row's maximum; a stack by key | **5.03** (4.50-5.29) | **3.01** (2.93-3.41) | 0.24, 0.27 |
| `river_erosion` | `min_at` of a window; a scatter; a gather; a stencil | **10.14** (9.97-10.55) | **10.37** (10.12-10.67) | 0.20, 0.22 |
| `soil_moisture` | A declared scan of a stencil; row quantiles; column counts | 1.88 (1.85-2.77) | 1.64 (1.56-2.37) | 0.19, 0.19 |
| `survival_times` | A sort; scans of small arrays; masked sums | 2.26 (2.24-2.31) | **6.32** (5.94-6.40) | 0.21, 0.29 |
| `template_matches` | `f32` correlations; a delayed stack; an ordered reduction | **5.56** (3.89-5.64) | **7.71** (7.55-7.89) | 0.36, 0.22 |
| Geometric mean | | 3.43 | 3.48 | |

Other work slowed two of the three large runs of `packing_grains`, on both sides. The undisturbed one gave 9.5.

## Causes

Shares are from one run of `--profile` on the busy machine, so they are rough. `explain` warned of one thing in all nine programs: line 20 of the large `river_erosion`.
It was run on both sizes of each, but only on the large `contact_epidemic` and `moment_tensors`.

| Program | Where the time goes | Respelt (small, large) |
|---|---|---|
| `packing_grains` | Line 35, `argsort(cell)`: 76% small, 51% large. Sorting 5,000 keys takes 900 messages and 1.6 MB. Line 39, the function with ragged loops: 16% and 44% | Lists by key in place of the sort: 5.8 large. No cure |
| `river_erosion` | A third each: line 16, `min_at` over 3 by 3, which runs as a pass of rank 4; line 18, the scatter; line 20, `height[receiver]`. At 128 by 128 that look-up sends 0.9 MB a trip | The nine neighbours written out, with the scatter as a stencil: **1.62, 1.03** |
| `read_errors` | Line 44, `counts[word[r, p]]`: 91% small. It takes 5 ms for 184,000 look-ups in a 2 MB table, and 18 ms for 200 times as many. The messages suggest a fetch by element in the first case, and a whole copy in the second | A table of `bool`s: 1.15 large; the small runs were spoilt, but took 5 s |
| `template_matches` | Line 45, `correlation[c, t + delay[c]]`: 54% large. It sends 670 MB a trip, which is a whole copy of the 96 MB array for each process. Line 44, the 48 taps: 35% large, 52% small | A `for` over channels: 5.8, 3.6. `each` over templates: 2.6, 9.6. No cure |
| `aftershock_rates` | Line 32, the function: 98% large. It takes 41,600 messages in ten trips, though no array that it reads changes | A masked window of 600: 2.2, 3.5. The manual's ragged mask, `where start[e] <= j and j < e`, did not finish one large trip in 40 s, and `explain` did not warn |
| `survival_times` | Line 20, one `argsort` of 3 million floats: 1.04 s, or 60% large. Line 21, the permutation: 14%. Small, the three independent scans take a round each | One scan of a tuple is worse: 8.8 large |
| `receiver_functions` | The three transforms: 51% large, 0.42 s, where the whole twin takes 0.27. Lines 24 and 25, the division: 22%. Line 27, the stack: 18% | Without `abs`: 4.6, 2.9. No cure |
| `contact_epidemic` | Preparing the matrix: 45% large. Then line 23, the product | A table of neighbours is worse: 2.2 to 2.5 s against 0.9, on a busier machine |
| `moment_tensors` | Line 36, the look-up of `tensor`: 52% large. Line 37, the reduction: 44%, sending 47 MB a trip | One triangle: 2.2 large, on a busier machine. No cure |

Each respelling that finished printed the original's checksums. Small runs that are not given were spoilt: the load had passed 40, and the twins stalled at their barriers for up to 15 s.

Users' own reductions were the chief cost in none of the nine. The cliffs are **look-ups whose subscripts stay near the index or change on each trip** (five programs) and **sorting** (two).

## What the manual left unclear

All five have since been mended, in the message, the manual or the design.

- One spelling was refused: `[r in Readings] w = ... dot(green[r], tensor[event])`. The bare `event` makes `dot` a reduction over all readings, and the message is about `conj` of an `f64[6]`, in the library. `tensor[event[r]]` works, but nothing suggests it.
- `performance.md` says nothing of what `sort` and `argsort` cost.
- It says that a mask on ragged rows "costs nothing for the indices beyond them". That did not hold where the rows and columns are one region of a million.
- It says that `explain` warns where a loop written by hand would save over a fifth. It did so for one of nine programs.
- It does not say what a "small table" is, for a gather from one that the loop changes.

## Next

Run `studies` once on the new loops, before anyone tunes for it, and add that column here. Their causes are now known, so the test of programs that nobody has seen needs twelve others.
Sorting has since become [a step of the runtime](catalogues.md#sorting-is-a-step-of-the-runtime).
