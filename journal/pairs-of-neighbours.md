# Slots in bricks, and pairs of neighbours

**Problem.** Half of an iteration of `rays` is one loop over whole rows, which gathers an element and updates a sum for each nonzero. [A model](one-copy-for-a-machine.md#a-model-of-rays) promised a tenth of it for a format with pairs.

**Outcome: the kernel takes 0.93 of its time, and an iteration about 0.96.** The sums of such rows take their terms in another order, so their last bits change.

## The design
- A tile's column slots were numbered in the order of first use. Now the first use of a cell numbers its whole **brick** of 2 x 2 x 2, along a Gray code, so consecutive slots touch in the grid (`assembly/neighbours`).
- Each row's nonzeros with consecutive slots move to its start, in pairs. A pair has one index, one 16-byte load, and one 16-byte update. About 60% of the nonzeros of `rays` pair up: 9.6 bytes each, for 10.2.
- **It is no new format.** A long line's head had 32 bits for a major index below 65,536. The upper half now counts its pairs, four to a step, and is 0 in every operator that was stored before.
- It applies only where rows are placed in clusters. Those are never pruned, so `products/pruning` need not know of pairs.

## Timed
`rays` on 32 processes of a Zen 3, as two machines without checkpoints. Eight runs of each in turn, and in each the quicker half of 90 iterations. Microseconds: median (range). Answers were checked by the tests, and not in these runs.

| | Mean kernel | Slowest kernel | Iteration |
|---|---|---|---|
| First use | 2,478 (2,300-2,590) | 3,186 | 4,666 (4,494-5,011) |
| Bricks | 2,440 (2,352-2,482) | 3,111 | 4,595 (4,353-4,886) |
| **Bricks and pairs** | **2,296** (2,220-2,377) | 2,953 | 4,539 (4,153-4,720) |

The iterations' means are 4,694, 4,593 and 4,479. Bricks alone are within the noise.

## What stands in the way on `skew`
Its two products already share one reading: a block's nonzeros are read for `A^T` and are still in the cache for `A`. A worker's sweep moves about 6 MB in 1,950 us, which is all that memory gives 32 of them.
Pairs do not apply, since its lines are cells with five nonzeros. A timeline, in microseconds from the iteration's start:

| Ends | One machine: mean | Last | Two machines: mean | Last |
|---|--:|--:|--:|--:|
| The pass over the rays | 52 | 103 | 80 | 156 |
| The fetch | 130 | 250 | 332 | 391 |
| Taking it into the slots | 263 | 547 | 462 | 881 |
| The sweep | 2,166 | **3,392** | 2,434 | **3,486** |
| The owners' adding | 3,699 | 3,901 | 3,918 | 4,139 |
| The iteration | 3,975 | 4,038 | 4,253 | 4,324 |

The second machine cost 280 us here, and 200 of them are the fetch's second hop. The tiles with the most slots take 400 us to fill them, but have the shortest sweeps, so the layout has priced them well.
The largest item is the slowest sweep, which [stealing could not use](stealing-chunks.md).
