# Users' reductions in four forms

## The problem
Half of our users' reductions are histograms of each column, top-k, and running means and variances. The only twin took whole vectors, so nobody had seen what the other
forms cost. `bench/reductions.py --summaries` now takes the library's `histogram`, `top_k` and `moments` and a user's ordered reduction: whole, for each of a matrix's rows, for each
of its 500 columns, and by 200 skewed keys. The twin is tuned: it sifts with vectors, shares one count between columns, and finds runs with bit tricks.

All figures here are processor time on one process, on an EPYC whose load was 70 to 300. The same case moved by up to 1.5 times between runs, so trust only the large changes.
**Nothing was measured on 32 processes.** Small is 50,000 values and large 8 million. Each cell is Tessel's time over the twin's, small / large, before and then after.

| | Whole | Rows | Columns | Keys |
|---|---|---|---|---|
| `histogram` | 1.3 / 1.4, then 1.2 / 1.1 | 1.6 / 1.7, then 1.4 / 1.6 | 12 / 16, then **1.3 / 1.2** | 2.1 / 1.2, then 2.3 / 1.4 |
| `top_k` | 2.0 / 1.5, then 1.5 / 1.6 | 4.4 / 1.7, then **1.6 / 1.1** | 1.9 / 2.7, then **0.6 / 0.9** | 2.4 / 1.9, then **0.8 / 1.5** |
| `moments` | 2.8 / 1.1, then 2.0 / 1.3 | 2.3 / 1.6, then 2.5 / 2.2 | 1.9 / 0.9, then **1.2 / 1.0** | 2.9 / 3.2, then **1.7 / 1.9** |
| `longest_run` | 3.6 / 2.5, then 3.2 / 3.5 | 3.4 / 1.8, then 2.7 / 1.9 | 0.9 / 0.9, then 0.8 / 0.8 | 2.7 / 4.0, then **1.2 / 1.4** |
| All four | 1.8 / 2.3, then 1.7 / 1.5 | 3.0 / 1.7, then **1.3 / 1.1** | 2.5 / 4.1, then **0.7 / 0.5** | 2.6 / 2.8, then **1.2 / 1.3** |

Cells that are not bold ran much the same code both times, and show the noise. The aim was 1.1 everywhere; only columns come near it.

## What each change gained by itself
| Mechanism | Where | Case | Before | After |
|---|---|---|--:|--:|
| A strip's inputs are computed in vectors, and then taken one by one | `emit/line_loops` | Histogram of columns, ns an element | 11.8 | 1.3 |
| What a sifting test reads of the states lies in lanes, and 64 columns give one mask | `Lanes::tested` | Top 16 of columns, large | 1.22 | 0.56 |
| Up to 32 of the best are kept sorted, and move in vectors with no branch | `stdlib` | Top 16 by key, small | 9.6 | 3.2 |
| A keyed state is stored field by field, and a condition on the element becomes a blend | `emit/reducers` | Moments by key; runs by key | 4.0; 4.0 | 2.2; 2.1 |
| A run of one key goes into lanes | `take_while_ready` | A sum keyed by row, with a store and a count | 4.9 | 0.40 |
| Reductions along dimensions take turns on slabs | `runtime/line_slabs` | Five of them, 32 million values, seconds | 0.71 | 0.34 |
| Columns share a count, so a strip divides once | `counting_statement` | Moments of columns, small, over the twin | 1.7 | 1.2 to 1.7 |
| Named constants are put into steps before lowering | `propagate_constant` | A product modulo a prime, over its twin | 2.2 | 0.8 to 1.2 |
| A sum over at most 16 layers is written out | `lower/windows` | Three sums of lattice Boltzmann, seconds | 0.34 | 0.20 |

## Choices
- **A key that is fixed along a row** could be lowered as a reduction along rows and then one by key. That costs a round and a state for each row, and needs a test of sizes.
  Finding runs in the column of keys costs one probe in 48 elements or more, and also serves sorted labels and `i div 24`. A run's bits follow from the tile's blocks and the keys.
- **One loop for all reductions of a region** would save loads as well as trips to memory. But they differ in where they run, in their loops' order and in their grouping, which
  the rule of bits fixes before fusion. Slabs keep every kernel as it is, so each worker can decide alone. They gain nothing in cache, and a sweep that stores is still a pass of its own.
  `lower/sibling_reductions` stays, since it also shares what the inputs have in common.

## Wrong guesses
- The named constant did reach the kernel as a number. What cost was the check that it is not zero: that made the reduction one that can fail, with a switch and a mask.
- Keyed moments were not slow for their division. GCC packed four fields into one store, so each waited for the slowest, and the next element for all.
- Slabs first gained nothing, since they refused any binding that fetches. On one process a fetch moves nothing, but still counts as one. They now ask how many bytes were copied.
- A sift could take its first passing element and test the rest of the chunk again, in place of taking all 32 one by one. The top 16 of rows went from 2.5 to 4.5 ns small, and
  stayed at 5.0 large. Commit 95889862 has it.

With all of these in, 92 random programs with low thresholds and 88 of the oracle's, with optimised kernels, showed no difference. On three processes the benchmark's
answers agree with the twin's, but its wall times there ran from 0.07 to 88 of the twin's, and say only how busy the machine was.

## What is left
- **Whole moments** wait for Welford's chain and a division in eight lanes. Sums about a pivot that moves to the mean whenever the count doubles need neither, and cancel by at most a factor
  of two. That needs a rare branch tested for all lanes at once, in the three loops that have lanes.
- **Moments of rows** spend as long on combining eight lanes one after another as on 500 elements. A tree would halve that.
- **By key,** inputs and keys go through 64-bit columns, and memory is idle while they are taken. The step belongs inside the loop that computes them.
- **`longest_run`'s twin** takes 64 elements in a few operations on bits, which no general mechanism will find.
- Counters are not narrowed, and tests of borders are not hoisted.
