# Merges, masks and arrays that fill up

**Problem.** Sixteen programs were timed against OpenMP twins, on 1 and 3 processes. Five gaps came from storage or layout: a sum of shifted sparse arrays (8 to 48 times the twin),
a table that fills up, a product under a mask (2.3 to 3.2), a sparse matrix times a tall one (1.6 to 3.1), and [transforms](layouts-for-the-work.md) (1.2 to 2.1).

All times are from a machine with a load of 100 to 500 on 32 cores, and can be off by half. Seconds are processor time on one process, unless said otherwise.

| Each change by itself | Work | Before | After |
|---|---|--:|--:|
| One merge | Totals of dice, small, on 1 and 3 processes (times the twin) | 11.7, 26 | 2.4, 4.0 |
| | The same, large | 7.6, 48 | 2.9 to 7.7, 6.4 |
| Pruned rows | A twelfth of 20,000 rows in turn, 3,000 trips | 0.66 s | 0.20 s |
| | A million rows, on 1 and 3 processes (times the twin) | 3.1, 2.7 | 1.5, 1.6 |
| 24 lanes, not 3 x 8 | 90,000 nonzeros there and back, 300 trips | 0.29 s | 0.26 s |
| Counting nonzeros | `H[x, y] = 1 + H[y, x] / 2` at 2,000 random places of a million, 400 trips | 3.8 s | 0.08 s |
| | 20,000 hits a trip into a million bins | 0.43 s | 0.35 s |
| | Both with 10^10 bins, which stay sparse | 0.44 s, 0.10 s | 0.38 s, 0.11 s |
| A stencil's coefficient is dense | A gradient called from Python, over the same with the word `dense` (wall time, 4 processes) | 6.1 | 0.75 |

## Merges
A shift keeps the order of keys. So each worker takes a range of keys from a sample, is sent slices of each operand, and merges them without a branch. The values ride along, so nothing is looked up.
The result is dealt out in the canonical form, whose cuts are now found by search and not by a division for each row. So the sample, which depends on the workers, reaches no bit.

Fetching each operand's slice after a merge of keys alone would also serve intersections. It was not built: it takes k more passes, and one worker could be sent a whole array.

**Missed.** An entry of a one-dimensional array takes 40 bytes, since it is a row of its own, where the twin's takes 16. The large case is one game of 0.07 s, and 60% of ours went on fresh pages.
A border that wraps, or over 32 operands, still sorts.

## A mask prunes rows
| Option | |
|---|---|
| Skip lines inside the kernel | SELL interleaves 8 rows, so a twelfth of the rows touch half of the memory. Not built |
| Store the mask, and pass it like a product's scales | A pass more for every masked product, and an exchange more if any nonzero is displaced. Not built |
| **Copy the wanted rows of a block, and keep the copy if its mask comes again** | Chosen. Colourings and ordered subsets recur exactly |

A mask that never recurs is copied only if it wants under one row in 16. The copy keeps each row's order of terms, so the cache may be lost in a recovery.
Nonzeros that live with their columns, or in clusters, are multiplied before the mask is known, and are not pruned.

## Tall products
*Wrong guess:* that the 13 passes were the cost. They are now 6, for a tenth of the time. The transposed product loads and stores 24 states for each nonzero, where the twin keeps a second matrix and sums in registers;
and each vector is still copied to its slots and back. A number of vectors that is a `param` still goes 8 at a time.

## Filling up
The runtime already counted the nonzeros of arrays that were sparse only by their size. It now does so for those that a loop rereads or adds to by key. The count is exact, so the moment of the change
is the same after a recovery. A running total of the time spent sorting would change sooner, but it would have to be saved, and a save itself can force a sort.
Nothing becomes sparse again unless a statement replaces it, so a product's matrix waits until it is a third full.

Two tests of spelling remain. A table that is filled by diagonals starts dense, so that it can be a private loop. And a resident job is compiled before its arguments come, so nothing can be measured in time:
two versions of each call would share their functions, and with them the doubt. An argument that feeds a stencil in a loop is taken as dense.
