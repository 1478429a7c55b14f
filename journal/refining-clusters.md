# Refining clusters of rows

**Problem.** On `rays`, whole rows go to tiles by a k-d tree of their bounding boxes. Tiles had equal nonzeros, but from 41,000 to 106,000 slots, and [each pass over the slots is dear](stealing-chunks.md#what-it-points-to).
A timeline showed that the last tile to finish, 1.06 ms after the mean in an iteration of 6.1, was one with many slots.

**Outcome.** `placing/refining` runs Lloyd's algorithm on the tree's clusters. An iteration of `rays` takes **0.89** of the time, and the set-up 0.11 s more, which 200 iterations repay.

## The options
Counted by a program of a hundred lines on one survey, at 32 tiles. A tile's cost is its nonzeros, 4 for a slot and 15 for a row.

| | Slots, millions | Most of a tile, thousands | Greatest cost, thousands |
|---|--:|--:|--:|
| The tree, as it was | 2.17 | 106 | 1,309 |
| A tree of centroids and second moments | 2.42 | 104 | 1,338 |
| Moving the tree's 4,096 leaves between tiles, by a sample of the columns | 2.12 | 104 | 1,249 |
| The same, with the leaves of the second tree | 1.95 | 77 | 1,218 |
| Moving single rows, one at a time, by every column | 1.57 | 65 | 1,150 |
| Moving all rows at once, 16 times, by 32,768 neighbourhoods | 1.85 | 78 | 1,196 |
| The same by 4,096 | 1.77 | 75 | 1,175 |
| The same by 512 | 1.80 | 82 | 1,201 |

Moving rows one at a time is best, but is serial, and took about 20 s. All at once needs only sums of integers, so the result does not depend on the workers.

**A wrong guess:** that finer neighbourhoods would be better. A row counts its own nonzeros in its own tile's favour, and in a fine grid that holds it where it is. Taking those out gained only 1% on the coarse grid, and was left.
The first version had 4,096, and added 0.3 s to the set-up, since every worker surveys the whole table. With 1,024 the slots are 0.7% more. Probing one nonzero in 8, and not in 4, costs 3%, and one in 16 costs 12%.

## Timed
Seconds for 400 iterations of `rays`: 32 processes as two simulated machines with checkpoints, on a quiet AMD EPYC. Twelve runs of each, in turn, on two seeds that were not used above. The answers were not checked in these runs.

| | Median (range) | Set-up, median |
|---|---|---|
| The tree alone | 2.22 (2.11-2.47) | 0.24 |
| A slot costs 4 | 1.98 (1.85-2.22) | 0.36 |
| 2 | 2.12 (1.83-2.46) | 0.31 |
| 8 | 1.92 (1.85-2.20) | 0.35 |
| 4, and a row 45 | 1.99 (1.89-2.19) | 0.35 |

A slot now costs 6. With 2, one seed gave up after four passes, since the fullest tile had not improved yet. It now goes on if the mean has.

[Equal work alone](sparse-placement.md) had gained nothing earlier, by two noisy runs. How much of this gain is balance and how much is fewer slots was not separated.

## Limits
It is skipped beyond 256 tiles, and for a matrix with under 1,000 nonzeros for each pair of tiles, since each worker holds a table with a part for every tile. The policy is still chosen by the tree's slots, so clusters are now slightly underrated.
