# How a product's values travel

**Overturned in part:** links, relays and junctions became the scatter plan; see `one-scatter-plan.md`.

**Problem.** Rays are owned in file order, which has nothing to do with where they run, so every tile has something for nearly every
other. On two simulated machines that is 16 TCP messages a process a product, each value crossing several times. With 1,000 processes on one
host it was 600,000 messages a product. Combining them must not let the machines into the order of any sum.

## First design: squads
Sums were defined in two levels, by *squads* of 16 consecutive tiles. A squad could add up its part on one of its own
tiles, the relay, with the same bits whether or not it did. That showed what relays are worth:

| ms an iteration, EPYC | Direct | Relayed | One machine |
|---|---|---|---|
| `rays`, 2 simulated machines, checkpoints off | 6.9, 6.3 | 6.0, 5.1 | 5.0 |
| `skew` | 4.0, 3.0 | 3.6, 2.6 | 2.8, 2.5 |
| `grid` | 12.7 | 12.2 | 13.5 |
| `skew`, 1,000 processes on one host | 560 | 54 | |
| `skew`, 1,000 processes on 125 separate machines | 2,000 | 165 | |

But a value crossed once a squad, not once a machine; a machine of 8 got nothing; and a worker sent 16 + T/16 messages, which is
quadratic in all. Squads went in `6491cfa`.

## Second design: the fixed tree
A position's partial sums are added along the fixed binary tree over tile numbers, as a reduction's states are. Any node of that tree can then
be added up anywhere, and relays are free to follow the machines (`links/relays.h`). Exactly this holds:

- **A copy of a vector's element enters a machine once**, however tiles are placed.
- **A machine sends one partial sum for each node of the tree that its tiles make up.** That is one if it has 2^k tiles from a multiple of 2^k, and at
  most 2 log2 of their number if they are consecutive. One sum from any set of tiles would tie the bits to the placement. Where the two
  directions differ, each has its own wiring.
- Where some worker would have over 100 peers, groups of workers or of machines get relays too. A worker then sends at most about 64 messages on each of
  O(log P) legs. `skew` at 1,000 processes on 20 simulated machines sends 67 to 73 a product from each, its displaced nonzeros' exchange included.

We feared the cost of evaluating a tree at the owner. A `Junction` needs a second partial sum only where both halves of a node have several parts and share a
position, and on `rays` folding them took too little to be among the 12 busiest functions. Two other ways were judged but not built. A chain
from machine to machine sends exactly one sum, but takes as many steps as there are machines. Sums that are exact in any order take three times the bytes.

Planning takes O(log P) steps, and sends nothing for pairs of workers that share nothing. Each worker does hold a few words for every tile, as it does
of any layout, and one worker sorts a sample of 128 nonzeros a tile.

## Overlap
Messages always travel during the steps between a product's `Multiply` and its first `Emit`; in the main job that is a reduction round. They now also overlap the product's
own *interior* blocks, which touch only the tile's own positions. A product that sends sums sets those blocks of its vector aside, and applies them once the
rest is on its way (unless its values are factored). One that waits for copies computes them while it waits. Products live inside sweeps, so either way a block is
copied, which PETSc's split into two matrices does not need.

**We expected a small gain, and on one host found a small loss.** EPYC, 32 processes, time with overlap over time without, means of alternating pairs that each vary by over 10%:

| | A x | A^T x |
|---|---|---|
| Stencil, 8 blocks, one machine and two simulated (4 pairs each) | 1.07 | 1.03 |
| Band, 2 blocks, one machine (4 pairs each) | 1.15 | 1.03 |
| Band, 2 blocks, two simulated machines (4 pairs each) | 1.14 | 1.11 |

A profile showed less waiting and more time in the same loops; we did not find why. So the interior is kept to about 40,000 nonzeros, a network's
latency, and a product works ahead only for values from another machine. What is set aside fixes the order of sums, so it cannot follow the machines. A gain on a real network
is unmeasured. A graph, NAS CG and the yardstick's shapes have next to no interior.

## Bytes
`bench/sparse/bytes_sent.py`, 32 processes on one machine. It counts what the placement needs from the tile of each nonzero.

| Bytes a product | Band | Stencil | NAS CG B | Graph | `skew` | `rays` | `grid` | `latency` |
|---|---|---|---|---|---|---|---|---|
| Sent | 2,480 | 8.1 M | 18.4 M | 33.4 M | 4.8 M | 20.7 M | 409,184 | 355,072 |
| Over what is needed | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | **12.9** |
| Over the better of a row and a column split | 1.00 | 1.00 | 1.00 | 1.00 | 0.46 | 0.72 | 0.36 | **5.1** |

`latency` is the exception by design. A side of at most 2,048 positions is replicated and summed whole in a round that happens anyway, which spares each
iteration two dependent exchanges for 11 kB a process. With relays, `sent_bytes` counts a value on each leg, those in shared memory too.
