# Straight code, interiors and equivalent spellings

## The problem
Tuning the programs that we had twins for kept failing to carry over. So this time the search was for cliffs, with three tools:
- `bench/spellings/versus.py` draws a task and a formula, and writes it in six ways. At first the slowest took up to 23 times as long as the fastest.
- 186 one-line statements, timed in ns an element on 100 x 500 elements.
- `tessel explain --vectors`, which asks the C++ compiler which loops it has vectorised.

Unless it says otherwise, a figure is one process on an EPYC with AVX-512, whose load was 20 to 500. **The same code moved by up to two times between runs**, so trust only the large changes.
The machine has no counters of instructions or cycles, so profiles were by the clock.

## What each change gained by itself
| Mechanism | Where | Case | Before, ns | After |
|---|---|---|--:|--:|
| Branches, calls and short loops become straight code | `loops/straight_code` | A function with six returns | 7.9 | 0.76 |
| | | A taper, with `cos` under an `if` | 7.6 | 2.9 |
| | | A running log-sum-exp, as a reduction | 5.5 | 1.8 |
| Up to nine are sorted by exchanges, which can be made straight | `stdlib/sorting` | A median of five | 14.7 | 2.4 |
| A masked store that its own stage reads covers its array | `passes/unmask_stores` | Two `let`s under an `if`; an `else if` chain of four | 1.9; 10.9 | 0.39; 0.42 |
| | | A masked store of complex numbers | 3.7 | 0.46 |
| A block's short loop is written out | `lower/short_loops` | Four trips | 1.0 | 0.14 |
| Loops in lanes take counted loops and a block's `while` | `emit/loops_in_lanes` | Three of Newton's steps; a `while` | 3.4; 12.8 | 2.3; 5.8 |
| A row's interior has a body without its border's tests | `loops/interior` | A stencil under `if i == 0 or ...` (0.24 over `shrink`) | 0.72 | 0.32 |
| | | `a[i, j + lag[i]]`; `a[i, (j + 5) % m]` | 0.63; 3.1 | 0.19; 0.24 |
| `min(j + 1, m - 1)` is a shift, as `(j + 1) % m` was | `lower/elements` | Two such reads | 0.67 | 0.17 |
| A step's `let`s and tests of the element move into its inputs | `lower/derived_reductions` | A user's histogram with a test of its range; with `let`s | 6.3; 2.5 | 1.1; 1.0 |
| `where label == k` is a key | `lower/reduction_traffic` | 64 labels | 11.8 | 1.7 |
| A sum over an element's components is written out | `lower/windows` | Three squares | 5.1 | 0.51 |
| `x^2.0` and `x^0.5` need no logarithm | `kernel/elementary.h` | | 7.2 | 0.13; 0.35 |
| `hypot` is inline | the same | `abs` of a complex number | 4.2 | 1.4 |

A key that is fixed down columns now goes to the column's state, as one along rows did. Stores are copied into both versions of a look-up (`passes/widen_versions`), which spared a
particle-in-cell step eight arrays and two of its six passes. A nest with lanes hands strips to its takers. None of those three was timed alone.
In four million pairs over the whole range, `hypot` erred by 0.75 of a unit in the last place at most.

## All together
On a separate EPYC of 32 cores with AVX2 only. Ratios are over the twins; each is the median of three alternating runs.

| | Before | After | Aim |
|---|--:|--:|--:|
| Eight dense programs, on 1 and 8 processes, mean | 1.70 | 1.62 | 1.2 |
| The worst of those 32 cases | 4.5 | 2.9 | 2 |
| Particles in cells, large, on 8; with one table for its four scatters alone it went from 4.3 to 2.0 | 4.5 | 2.0 | |
| Slowest spelling over fastest, mean of 14 programs (*before* is from the busy machine) | 3.6 | 1.41 | 1.3 |
| The worst of those, and afterwards of 28 | 23 | 3.0 | 1.3 |

The 89 everyday programs took 1.01 of their former time, and 0.92 of it to compile, with the same answers. They ran 32 at a time, so single ones moved by up to 1.6 times; seven that seemed slower were not, when timed alone.
`bench/reductions.py --summaries` on 32 processes gave 1.18 for 2 million values each, as before. For 50,000 it gave 1.74 against the earlier 1.25, while the host was taking processors away.
Nothing here was aimed at those reductions.

## Choices
- **Our own if-conversion, and still GCC's vectoriser.** Emitting vector types would need a second form of every builtin, with the same bits, and Highway costs each unit a second ([libraries.md](libraries.md)).
  Nearly every loop that GCC declined had control flow, so removing that is enough. Only code with a *knot* is rewritten, so other kernels are as they were.
- **A long call under a condition** could run at every index, as it did in `if ... then ... else`. But a mask that is seldom true would then cost far more than it did. Cutting the nest
  around the call would serve only loops that have columns. So the call is always made, to a vector function that returns at once if no lane wants it (`TESSEL_IF_WANTED`). That works in
  every kind of loop. Where half the lanes want a `log`, it costs about the same as before in a store (1.3), and more in a reduction's step (1.05, then 1.44).
- **The interior is a guess**: a bound made of the region's size lies above most indices, and any other below. Choosing at run time would need a body for each outcome.
  The ends of a row keep the old body, in vectors, so a wrong guess costs only the time to compile.
- **Merged scatters take whole blocks in turn.** Interleaving their terms would be kinder to the cache, but GCC stores only groups of 2, 3, 4 or 8 in vectors. Handing strips over would make their order depend on fusion.
- **`explain` goes by the loop IR unless it is given `--vectors`,** since compiling takes seconds, and its answer depends on the processor.

## What failed
- `?:` for a choice: GCC makes branches of it again. `tk::choose` goes by bits.
- A `bool` that never changes left a loop scalar, since without partial redundancy elimination nothing moved its conversion out. `--param=lim-expensive=1` does.
- The first report of vectors named loops that were fine. GCC had merged identical kernels, and reported on one.
- Gathers by scalar loads (`-mtune-ctrl=^use_gather`) gained on one look-up, lost on two, and did nothing for the particles.
- The interior first simplified a step's inputs too, and the loops along lines took those into the other body: a wrong sum. Seed 9 of `tests/random/test_interiors.py` found it before it landed.
- Copying stores into versions [lost a scan's result](bugs/scan_lost_in_one_version.md).

## What is left
- A sweep that stores, or a whole reduction, still shares no pass with reductions along dimensions, and those along rows and columns share only the cache.
- `moments` divides for each element. Sums about a pivot that moves when the count doubles would not, but need a rare branch that is tested for all lanes at once.
- What depends on the last index alone, as `exp(-g * j)` does, is computed again for each row.
- A store to one element costs about a microsecond, for binding a sweep anew. Starting a job takes 25 ms, in which hwloc opens 800 files.
- A loop in lanes cannot check or look up, so `random_int` and a binary search are scalar, as they are in C++.
- `[c in Grid, d in 0..3] v[c][d] = ...` takes nine times as long as a store of whole elements, and `y[i div 2, j div 2] += x` goes by key.
- Of the 28 programs of spellings, 12 are over 1.3. A masked store takes twice as long as `if ... then ... else` on the EPYC without AVX-512. So does `max_at` beside `max`.
  A short loop is not written out where its trips count as iterations. The other causes were not looked for.
