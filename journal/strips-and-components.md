# Strips, components and shortcuts

**Since then:** [straight-code.md](straight-code.md), where `explain` names the loops that stay scalar.

## The problem
After [four-forms.md](four-forms.md), users' reductions still took 1.5 to 1.7 times as long as their MPI twins on 32 processes, and eight programs that nobody had tuned for
took 2.6 times as long as their OpenMP twins. Profiles of those, and a file of 23 one-line statements timed in ns an element, gave the causes below.
The one-liners found the worst cliffs, in a minute: five of them were 10 to 30 times slower than their neighbours.

Unless it says otherwise, a figure is one process on an EPYC with AVX-512 whose load was 35 to 400. The same case moved by up to 1.5 times between runs, so trust only the large changes.

## What each change gained by itself
| Mechanism | Where | Case | Before | After |
|---|---|---|--:|--:|
| An array with a short dimension is an array for each component | `lower/components` | Orbits of `[Bodies, 0..3]`, s, quiet machine | 0.58 | 0.09 |
| | | Lattice Boltzmann, over its twin | 2.4 | 1.4 |
| Any short fold is written out, and not only a sum | `lower/windows` | The greatest of 3 x 3, ns | 1.46 | 0.65 |
| A keyed step takes each strip of 64 as it is filled, with no test that its state is ready | `kernel::Taker` | Counting 30 million keys, over its twin (with 16-bit counts) | 2.15 | 1.19 |
| Partial counts have 32 bits, in place of 16 and a carry | `only_counts` | Counting 100,000 keys, ms in the step | 261 | 100 |
| A mask becomes a word of bits, and only its set bits are visited | `bits_of` | A masked histogram, ns | 4.2 | 1.6 |
| Lines load stored masks eight at a time | `along_strip` | A masked mean of rows, ns | 3.0 | 0.22 |
| Harmless inputs are computed outside their mask | `make_mask_an_input` | A masked histogram of columns, ns | 11.4 | 1.3 |
| A bin is clamped as a float, on its bits, and not by comparing floats | `clamp_truncated` | Histograms of columns, s | 0.47 | 0.26 |
| Reductions of neighbouring statements along the same lines share a loop | `lower/sibling_statements` | Seven summaries of one field, s | 0.75 | 0.49 |
| A line has 16 or 32 lanes, which combine by halves | `emit/line_loops` | Moments of rows, small, over the twin | 2.3 | 1.85 |
| Ordered lines under 512 go 16 side by side | the same | Longest run of rows, us; a product modulo a prime, over its twin | 27; 1.45 | 13; 1.1 |
| Two vectors of lanes take turns in a whole reduction with a long step | `Lanes::take_turns` | Whole moments, us | 17 | 11 to 15 |
| Elements are dealt to lanes in whole vectors | `kernel::deal` | Longest run, whole, us | 24 | 16 |
| `%` of floats is a division and a fused product | `kernel/arithmetic.h` | In a masked store; in a sum of rows, ns | 24; 29 | 0.8; 2.0 |
| A look-up within one length of a periodic table does not divide | `SpeculativeStores` | Eight look-ups of a particle, s (with the next row) | 1.30 | 0.54 |
| Neighbours that choose a version by the same test are joined | `lower/versions` | Four scatters: rounds a step | 4 | 1 |
| `(i + 1) % n` is a shift, but at one end | `lower/elements` | Three such reads, ns | 2.4 | 0.30 |
| A repeating border gives seams at the edges too, so its stencils share a pass | `plan::Skew::at_edges` | A periodic wave of 4,000 x 4,000 on 8 processes, s, quiet machine | 0.62 | 0.42 |
| Without AVX-512, a quotient of 0 or 1 takes no division | `kernel/division.h` | `(i + 1) % n` of particles, ms | 216 | 75 |
| `-fno-thread-jumps` | `build.cpp` | Two `bin_of` as keys, ns | 19.4 | 2.0 |

A key that is fixed along a row is now applied to the row's state (`lower_keying_rows`), and constants that are floats or small arrays reach kernels as literals. Neither was timed alone.

## All together
On a separate EPYC of 32 cores with AVX2 only, called the quiet machine above. Ratios are over the twins.

| | Before | After | Aim |
|---|--:|--:|--:|
| `bench/reductions.py --summaries`, 32 processes, mean, 50,000 values each | 1.69 | 1.25 | 1.1 |
| The same, 2 million values each | 1.54 | 1.16 | 1.1 |
| The worst of those 40 cases | 17.1 | 2.6 | 1.1 |
| The eight programs, on 1 and 8 processes, mean | 2.60 | 1.71 | 1.2 |
| The worst of those 32 cases | 12.9 | 3.75 | 2 |

The summaries were taken before the changes to masks and to jump threading; a second try, while the host was busy, ran out of time. The programs had one run each, the later ones on a busy host.
There the product modulo a prime went from 1.2 to 1.55, though it gains with AVX-512; with AVX2 kernels on the busy machine it did not move (0.80 s, then 0.77), so the cause was not found. The 89 everyday programs took 0.91 of their former time in the mean,
and 0.94 of their time with jump threading, but single ones moved by up to two times either way, which that run cannot tell from noise.

## Choices
- **The keyed step is called from the loop, and not written into it.** A strip's call costs some 40 instructions. In return no kernel grows, tables keep their kinds, and a block that
  misses a shortcut can run again, since the taker knows how far it has come. The twins do the same with blocks of 256.
- **Components are split in the checked tree,** so lowering, layouts and fusion see only ordinary arrays. Unrolling inside kernels would have kept rows of three elements.
  An array stays whole if a loop looks it up by other arrays, passes it to a function, or has a check on it that may fail, since the error would name an index that lacks a dimension.
  It also stays whole if its components never meet and do not come last: four shots are better dealt out to tiles, and a test of their messages said so.
- **Seams at the edges cost in cache.** On the quiet machine a cube of 48 went from 1.12 to 1.33 s, and one of 384 from 0.91 to 0.57 s on 8 processes. Fusion is chosen before sizes
  are known, and large grids are where the time goes.
- **The subnormal flag says only that a pass met one.** So the note gives the share of time in such passes, and claims no slowdown. On this EPYC there is little.

## What failed
- **16-bit counts that carry into the state** need no bound on the tile and a quarter of the cache. But GCC makes seven instructions of each, against two, and they lost at every size:
  627 ms against 415 for 1.5 million keys.
- **A barrier against jump threading** (`__builtin_assoc_barrier`) did not stop it in a clamp. Integer `min` and `max` on the bits did.
- **Gathering a mask's bits in the loop that computes the inputs** made that loop scalar. They are gathered afterwards.
- **Splitting an array that the members of an `each` share** gave totals of zero, since that loop lists its arrays by name. Whatever names arrays in the checked tree must be known to
  `lower/components`; `tests/language/regions/components_and_members.tsl` keeps the case.

## What is left
- Kernels still rest on GCC's vectoriser, and nothing says when it declines. Its report is already made for each unit, so `explain` could name such lines.
- A sweep that stores does not share its pass with the reductions along dimensions that follow it.
- A nest with lanes hands no strips over, so the four summaries together, whole, gain least.
- Whole moments divide for each vector, where the twin makes two passes over a block in cache.
