# One loop over bands

This builds the fusion that [a tree of loops](a-tree-of-loops.md) designed, in another way. [The baseline](combinations-at-0.3.0.md) has the figures before it.

## The problem
A scan or a reduction along dimensions was a closed step, and met its neighbours through memory. Two scans and a maximum along the same rows made three passes, stored two arrays, and took four rounds.

## Options
| Design | Outcome |
|---|---|
| One kernel for the fused nest, with nodes for inner loops and states in `loops/` | Not built. Whether tiles cut a line is known only at run time, so each fused nest would also need its unfused version, compiled twice. It must also reproduce every sweep's lanes and slabs, and a scan's consumer would lose its lanes and so its bits |
| Slabs that reductions along dimensions share (`line_slabs`) | What there was. No member could store, or read another's result. Deleted |
| **An outer loop in the IR, around sweeps that keep their own kernels** | Chosen: `ir::Bands`. It is Halide's `compute_at`, with one level |

A band is a few positions of one axis, 256 KB of all that the sweeps touch. Any sweeps with that axis can take part, whatever their ranks: stores, scans, reductions along rows or columns, whole ones and those by key.

- **The compiler says what is legal** (`ir/bands.h`): an array that one member stores is named only in the band at hand. The verifier checks that again.
- **The runtime says what the layouts allow** (`runtime/band_plan`), and takes the longest run of members that works. The rest run as the ordinary steps that they are, so nothing is compiled twice.
- **No bit changes,** since each member keeps its kernel and its blocks. A whole reduction's lanes last from band to band. `ir/order.h` has the verifier refuse any pass that changes a reduction's order.
- **A temporary gets memory for one band.** If it is read at a shift along its rows, the band has a margin for a constant border, so a moving sum by scan needs no array at all.
- **Layouts keep lines whole** where there are enough of them. That, and not fusion, is what saves the rounds. It changes last bits once.

## What each change gained
Processor time on one process, at an eighth of the size, over one thread of the twin; the best of three, small / large. **The host's load was 35 to 95,** and the same binary varied by a third. Trust only the large changes.

| Change | Program | Before | After |
|---|---|--:|--:|
| Bands | `deepest_fall` | 1.4 / 2.0 | 1.6 / 1.6 |
| | `heat_budget` | 2.3 / 1.4 | 2.9 / 0.9 |
| Whole rows | `deepest_fall`, rounds a trip on eight processes | 4 | 1 |
| A scan's rows go side by side, through transposes of 8 x 8 | `deepest_fall` | 1.6 / 1.6 | 0.72 / 0.73 |
| The same for `f32` and `i32` | Two scans of `f32`, small | 1.06 | 0.64 |
| Every fold of up to 16 terms is written out; a row of a literal length has its own kernel, and keeps on the stack what all rows share | `picture_blocks` | 7.7 / 7.9 | 2.3 / 1.8 |
| Such a row is padded to a vector, with masked loads | `picture_blocks` | 2.3 / 1.8 | 1.7 / 1.7 |
| Lanes share their count, so a running mean divides once for a vector | `moments`, whole, small | 4.5 | 2.2 |
| | `moments` of rows, small | 3.2 | 1.6 to 2.0 |
| The last columns of a reduction down a matrix go a vector at a time | Weighted means of 12 columns, ms | 28 | 18 |
| A large state's update gets its inputs from a vector loop | `running_histograms`, ms | 339 / 714 | 143 / 344 |

**Bands gain nothing while a tile is in the cache,** and cost about a microsecond a member. There the kernels and the steps' fixed costs decide.

## What failed, and wrong guesses
- **Deleting `lower/sibling_statements`.** Bands serve any number of reductions, but seven loops over the L2 cache are slower than four: `heat_budget` took 1.3 times as long small, and 1.14 large. It stays; [the patch](patches/no-sibling-statements.patch) deletes it.
- **`lower/inner_reductions` stays too, untried.** It promises that the inner results are never stored. Bands give that up with threads, sparse operands, a step that may not end, or `--no-fusion`.
- **A loop that began at a later member gave wrong answers.** It read an earlier reduction's results before their `Deliver`, if that reduction had run by itself. Another's generator found it; `test_bands.py` had not. What the compiler proves of the whole loop need not hold for its tail.
- An earlier entry found long scans three times slower side by side. That was the strided stores, and transposes have none.
- The design said that a line which consumes a scan must lose its lanes. It need not: the scan's results lie in the band, and a vector loop takes them for a fraction of a cycle each.
- Finding every member's place on each trip took a tenth of a short trip. A list of the few ints that it rests on is now compared first.
- Timing on eight processes failed on this host: the twins took up to twenty times their usual time. **There is no figure for `versus.py -n 8` after these changes.**
- A start now lexes each library file once, and loads the machine's topology beside the compiler. The gain was not measured.

## For the next owner
Items 2, 3 and 6 have [since been taken up](keys-and-members-in-the-loop.md).

1. Time the twenty-one programs and `--summaries` on a quiet machine.
2. **A trip's fixed costs** are 30 to 40% of `heat_budget` and `picture_blocks` at the small size, with no single cause: declaring and freeing temporaries, finding regions and layouts again, and a `Deliver`'s tables.
3. **One inner loop for several members.** It is what `heat_budget`'s twin has, and would retire `sibling_statements` and `sibling_reductions`. The obstacle is that `prefers_results` weighs a state's bytes, so a joined state may run elsewhere than its parts. Fix the place in `Order` first.
4. A loop over bands ends at an `If` of two versions, a private loop, a pipeline of several stages, a product, and a result by key that is read back. With threads it also ends at a member whose bands must run in order.
5. A shrunk array still counts in full when a job's memory is checked.
6. `--summaries`: by key, every state takes about twice its twin's time, since inputs and keys pass through 64-bit columns. `longest_run`'s twin works on bits, which no general mechanism will find.
7. Kept `moments` still store five fields and divide for each cell.
