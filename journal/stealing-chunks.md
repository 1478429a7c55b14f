# Early workers take chunks from late ones: built, and not kept

**Problem.** On `rays` a worker waits a quarter of its time. Equal tiles take from 2.0 to 4.1 ms, and [others are slow in each run](fused-normal-product.md).
A prototype that balanced perfectly at no cost took 0.80 of the time, though on a disturbed host. [Lending cores](lending-cores.md) had gained nothing on `grid` and `skew`, but `rays` had never been tried.

**Outcome: it takes 1.19 times as long.** Stealing itself gains 4%, and making work stealable costs 24%. The code is [patches/stealing-chunks.patch](patches/stealing-chunks.patch), with its switches and a unit test.

## The design
- The last five sixteenths of a tile's whole rows are five **chunks**, which follow from the shard alone, so no stored format changes. A chunk's sums for the columns start from zero, and are added to the tile's in the chunks' order.
  So the bits are the same whoever ran it, which every run below confirmed. The transposed product alone takes the same order, so fusion still changes no bit.
- The chunks' nonzeros are copied once to the machine's shared memory, and sealed with the operator. Before each product the owner copies its slots of the vector there too.
- Each mailbox has one word of claims: the step's tag, and the first and last chunk that are left. The owner takes from the front, and thieves from the back of the longest offer.
- A worker steals inside the same `Multiply` step, so it has the same frame and kernel as its victim. It does so after starting its own sums, but inside `send_together`, which would otherwise wait for the late workers.
- A thief that meets a failed check gives the chunk back, so the error is the same in every run.

## Numbers
`rays` on 32 processes of a quiet AMD EPYC, as two machines without checkpoints. Seconds for 200 iterations: the median and range of eight runs in turn.

| | Seconds | Over the row above |
|---|---|---|
| No chunks | 1.07 (1.02-1.15) | |
| Chunks with sums of their own, all run by the owner | 1.20 (1.12-1.39) | 1.12 |
| And the vector is copied for thieves, but none comes | 1.33 (1.21-1.41) | 1.11 |
| And thieves come | 1.28 (1.20-1.37) | **0.96** (pairs: 0.87-1.03) |

An earlier set, with checkpoints and 400 iterations, tried other cuts. Its host was slower in the first of these four rounds.

| Chunks | Seconds |
|---|---|
| None, before the others; after them | 3.34, 2.69, 2.32, 2.61; 2.93, 2.27, 2.41, 2.38 |
| 5 sixteenths, kept by the owner | 3.81, 3.47, 2.71, 2.68 |
| 5 sixteenths | 3.90, 3.64, 2.79, 2.74 |
| 3 sixteenths | 3.71, 2.69, 2.75, 2.66 |
| 3 tenths | 3.58, 2.81, 2.79, 2.76 |
| 6 twelfths | 3.78, 2.87, 2.93, 2.92 |

On one machine without checkpoints every cut lost too.

## Why it lost
**Our reading is that the waiting is not idle capacity,** as on `grid`: a worker that waits leaves its memory bandwidth and its half of a core to the others. So with the other costs gone this would give about 0.96 here, and not 0.80. That figure includes a thief's cold start, and the owner's reading of its sums.

We had guessed 4% for the chunks' sums and 1% for the copy, by counting instructions. We should have counted bytes. A tile has 8.5 MB of nonzeros and 67,000 slots for columns.
A chunk of 50,000 nonzeros touches cache lines that hold about 28,000 of them, in 800 runs. The matrix streams through the caches in each iteration, so the chunks' scratch and the copy have to come from memory.

Numbering a chunk's columns afresh, and fetching slots straight into shared memory, would remove most of the 24%. Neither is worth building for 4%.
A machine with a core for each worker and bandwidth to spare may differ: compare `X_NOTHIEF=1` with no switch there first.

`skew` was not tried. Its nonzeros are at home, and are multiplied block by block inside the sweep, so a thief would need the sweep's arrays too.

## What it points to
[Later bounds](one-copy-for-a-machine.md) overturn this section: all the passes together are 16%.

**One further copy of a tile's slots, 0.54 MB, cost 11% of an iteration.** That copy went to shared memory, on small pages, as messages do. An iteration already passes over as many bytes about nine times:
it packs, reads and stores them to fetch, and clears, sums, packs and reads them to reduce. So on `rays` the lever is fewer slots and fewer passes over them, and not balance.

1. **Fewer slots.** Refine the clusters in a long job (`sparse/placing/clusters`). If all passes cost as that copy did, a fifth fewer gains more than the 4% that we had estimated.
2. **One copy of the vector for each machine.** All of `p` is 2 MB, and its messages are 19 MB. Owners would write their blocks to one shared vector, and `Fetch::take` gather from it (`scatter/schedule`).
   Two copies must take turns, since an owner may be a product ahead of a reader. A prototype gained nothing by this, so measure a bound in Tessel first: leave out `Fetch::put`.

## Not built: one meeting an iteration
On `latency` the chain is the halo of `r`, then the seam of `roughness(r)`, then the round. We only worked through these on paper.

- Waiting only for the lower ghosts, which are all that the seam reads, saves nothing: the lower machine still waits for its face to arrive and the upper one's sum to come back.
- So `r` must be computed on the lower ghosts, as `p` is (`passes/ghosts.cpp`). That needs `p` two deep, the ghost cells' columns of `A` in the shard, and the halo of `r` awaited only by the next sweep.
  **A ghost must get its owner's bits,** and the order of a column's sum follows from its panel's formats. So copy the owner's lines whole, as `products/pruning.cpp` does.
  Other tiles' nonzeros in a shard are a new stored format, unless they are sent again after each restore.
- Reading near faces in place needs tiles in shared memory, which has no huge pages by default. It suits only small tiles. A tile may not be written until its readers have finished, which the round ensures only if one comes between.

The bound of both is 0.73 without saves, but 0.88 with them. Shorten the saves first.
