# Where an operator's nonzeros live

**Overturned in part:** the cost model now counts messages too; see `one-scatter-plan.md`. Later: [laying out again](laying-out-again.md),
[balance at the real size](balance-at-real-size.md) and [moving each nonzero once](moving-nonzeros-once.md).

**Problem.** One declaration, `A: [Rays, Grid] f64`, must serve a matrix with 0.2 nonzeros a cell and one with 100,
a band, a graph, and a row that holds half of everything. The choice may use counts but not timings, and may not
depend on the process count or the machines, since it decides the order of sums.

Figures are for 32 processes on a quiet 32-core AMD EPYC (Zen 3, AVX2) unless they say *Xeon*. That was an Emerald Rapids
with a 260 MB L3, busy with other work, so its figures are the lower quartile of each process's own computing time.
Runs were of 200 to 400 iterations, and the same run varies by about 10%.

## One mechanism, three policies
A tile holds some nonzeros and a *slot* for each row and column that they touch. A `Link` joins slots to the owners
of the vector's elements. Nonzeros that lie at the tile's own positions on one side, the *home* side, need no slots there:
they are filed by block and applied inside the sweep. So a policy is only a function from nonzeros to tiles:

| Main job, ms an iteration | With their columns | Whole rows in clusters | Hand-written MPI |
|---|---|---|---|
| `rays` | 8.0, 8.9 | **5.0, 5.0** | 7.1, 7.3 |
| `skew` | **2.5, 2.8** | 4.2, 4.3 | 3.5, 4.1 |
| `rays`, Xeon, products only | 1.6 to 2.6 | 2.0 to 2.2 | |
| `skew`, Xeon, products only | 0.8 to 0.9 | 1.0 to 1.3 | |
| Values sent a product: `rays` | 1.4 million | 2.6 million | |
| `skew` (counted in NumPy) | 0.64 million | 2.2 million | |

Clusters read A once for both products of a least-squares step (`sparse-formats.md`), but must fetch and return every
cell that they touch. **We expected them to win on `skew` too**, and they lose by 60%: a tile of `skew` uses each
fetched cell only 5 times, against 11 in `rays`. On the Xeon, whose L3 holds all of A, even `rays` is a tie.

So the choice is a cost model over estimated slots (`placement.cpp`): a nonzero costs 1, or 0.5 in a round trip; a slot 2,
and 3 more if it is remote. Slots are counted for a hashed sample of positions, without moving a nonzero. The first
constants, fitted on the Xeon, priced `rays` at 1.20 against 1.25, and a different sample flipped the choice. They are now
fitted to the slow memory, where a mistake costs most: 1.00 against 1.30. `rays` changes to its columns between 64 and 256 tiles.

Each policy is priced with the layouts that it would choose, not with those that exist. The first version chose, registered
the winner's layouts, and chose again so that a resumed job would agree. That could end with one policy on another's
layout, and did for `rays`, with a quarter of the nonzeros away from home. It went in `bde62b1`.

**Clustering** is a k-d tree on the corners of each row's bounding box, grown on a sample. Other features made no useful
difference to the values sent on `rays` (2.58 million): exact boxes 2.57, end points 2.71, end points and middle 2.72, and a sample 8
times larger 2.62. Centroids alone were 22% worse in a NumPy trial. Tiles of equal nonzeros have 47,000 to 107,000
slots, so we tried giving them equal work instead (`effc7b0`). It gained nothing (5.6 and 5.1 ms, against 5.2 and 5.2), and went in `05c0583`.

## The layout follows the work
The home side's region gets a k-d layout weighted by nonzeros and cells, from a sample. A cell is worth 0.7 nonzeros in
small tiles, 2 in middling ones and 4 in those far beyond the cache. The optimum is shallow and near the noise:

| Cell's weight | 0.3 | 0.7 | 1 | 1.5 | 2 | 3 to 4 | 5 | 8 | 100 |
|---|---|---|---|---|---|---|---|---|---|
| `latency`, us | 133 | 135 | | 145 | | 153 | | | 145 |
| `skew`, ms | | | 4.5 | | 4.1 | 4.8 | 5.0 | 4.6 | |
| `grid`, ms | | | 15.7 | | 17.1 | 16.2 | | 16.9 | |
| `grid`, once A took 4 bytes a nonzero | | | | | 13.5 | | 12.7 | | |

A side of at most 2,048 positions that is far shorter than the other is replicated, and its sums ride in the next round.

## Looking ahead
Under a busy station a single plane is much of a tile's share, so the cut that looks best can leave a part that nothing divides well. A larger sample alone made that no better.
Now a node of up to 10 tiles whose worst tile would be too full tries other cuts, finishing each greedily, and a tile's heaviest position counts twice, for its slots.

| `skew` at 32 tiles: the fullest tile over the mean, with a slot as 1.5 nonzeros (dense runs not counted) | Seed 1 | 2 | 3 |
|---|---|---|---|
| Greedy | 1.29 | 1.10 | 1.09 |
| Greedy, from four times the sample | 1.29 | 1.37 | 1.07 |
| **That sample, looking ahead** | 1.22 | 1.16 | 1.15 |

So by this count it trims the bad cases and does nothing for the mean. It adds 10 to 20 ms to the set-up of `skew`, and about 85 to the 210 of `rays`, which prices such a layout and then does not use it. It was [timed only with two other changes](what-checkpoints-cost.md#where-skew-goes), and **its own gain is not shown**.

## Heavy rows and columns
Boxes cannot split the cell under a busy station. If some tile would have 1.35 times its share of the work, every tile
gets a quota, and the excess goes as *displaced nonzeros* to tiles with room. That is settled before anything moves, so no process ever
holds a heavy line. Displaced nonzeros cost each product one more dependent exchange: forcing them on `skew` at 32 tiles took the imbalance of
nonzeros from 1.58 to 1.20, and the iteration from 2.9 to 3.2 ms. So small imbalances are left alone, and `nonzero_imbalance` is
high wherever cells are the work (5.1 on `grid` at 1,000 tiles). At 1,000 tiles `skew` has 1.20, and the tests hold a
half-heavy row or column to 1.25.

## Balance, looked at again
On `rays` and `skew` a process waits for a fifth to a third of its time, so we listed every process's counts beside its time in each step. On `skew` the tiles with many
cells and those with many nonzeros take about the same, and tiles with nearly equal counts differ by 40% or more. So the waiting seems to be mostly the host's, and no static
weight would remove it. On `rays` the time does follow the slots a little, and three more ideas were tried (`f79f568`, removed in `76e2eae`):

| `rays`, ms an iteration, three runs | |
|---|---|
| Slots in the order of first use, as before | 4.5, 4.8, 4.9 |
| In the order of travel, so that messages are copied whole | 5.1, 5.1, 5.0 |
| In Morton order | 5.0, 5.0, 4.6 |
| The grid cut by the slots that its owners serve | 4.8, 5.2, 4.8 |

The time of the main job's iterations over MPI's is then 0.68 to 0.70 on `rays` and 0.67 to 0.73 on `skew` at 32 processes, 0.70 to 0.83 and 0.63 to 0.79 at 8,
and 0.83 to 0.97 and 0.68 to 0.70 on one (three alternating runs of 200 and 100 iterations, and two of 20).

`sparse-exchange.md` has the messages, and `sparse-planning.md` the cost of all this.
