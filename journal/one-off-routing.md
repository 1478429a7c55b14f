# The rest of the ways to move elements

This overturns "What was not moved onto it" in [one-scatter-plan.md](one-scatter-plan.md).

**Problem.** Beside the scatter plan there were still a courier and a merger for keyed reductions, a dealer for scans, letters for look-ups in sparse arrays,
and a parcel format for sparse entries. The courier repeated `all_to_all`'s routing, and the merger was a second way to combine tiles that each have only some
of the elements. Promise 2 rested on both.

## What there is now
Elements move as boxes, or through `comm/scatter`, with a plan or without one. Without one, every message takes the one routing stage in `collectives/forwarding.h`.
`scatter/combination` alone combines partial sets along the tree. It gives its moves either to a list, for a plan, or to a `Mover` that makes them at once.

| Tried for keyed reductions | Samples spent in combining, over the merger's |
|---|---|
| The plan's combination, with its moves made at once | 2.1 |
| Appending one register to another by whole words of their bit sets (kept) | 1.6 |

That is `perf` on the worst case: a sum of floats, 400,000 elements by a million keys, 16 tiles in one process. The whole program took 1.2 times as many samples, and
at 4 processes 0.56 to 1.14 times as long, on a busy machine. Bytes and bits are the same. A kept plan was not built for these, since their keys change at each use.

**Sparse entries** now travel as the images that checkpoints use. That deleted their format, the notices that let a receiver store them in place, and the case of
a list that mostly stays: about 230 lines. It costs a copy. Set-up of the main job on 4 processes took 1.04 to 1.13 times as long (least of three), in 4% more memory.
A first version reserved room for the most runs that its bytes could hold, since untouched pages are free. They are not, if the allocator hands out pages that
were touched before: 19% more memory.

**No amount for every tile.** A keyed reduction's bins are numbered by a formula, with tables only up to 2,048 tiles. Above 256 workers, a sort goes through groups, and
so does a look-up: it asks one member of each group that may have its keys, who asks the rest. At first it fetched those groups' ranges, which was 40 bytes for every worker if it wanted keys everywhere.

**Found on the way.** GCC 12 compiles `std::ranges::copy` from a span of constant bytes to a loop over single bytes. Every broadcast and long parcel went through one.

## Boxes for many workers
**Problem.** A fetch of boxes went straight from worker to worker. `bench/planning.tsl` at 8,192 processes on 32 machines opened 68,000 connections on each, and failed.

| Way | |
|---|---|
| `all_to_all` | Needs no plan, and uses connections that exist. But every worker sends at every stage, and what many want crosses the network for each |
| A scatter plan, whose roots are 32-byte pieces of the sender's packed messages | One message for a pair of machines, and each piece enters a machine once. Planning is five `all_to_all`s or more, which an operand that moves would pay on every trip |
| **The first, and from the second use the second** | `scatter::Relay`. The first use also tells receivers where their pieces lie |
| A plan whose roots are the array's elements | Not built: it would sort and send an index for every element |

Whether to relay takes a round, so an operand that moves asks only on trips 1, 2, 4, 8 and so on, and a halo never does. The limits, 32 short messages a worker or 256 for one, were chosen and not fitted: a stencil of 27 points stays below them.
On 32 machines of 8, 40 fetches of `u[i * j % n, i]` with n = 512 took 0.39 s, where they had taken 1.05. With a second operand that moved on each trip, the job took 3.3 s for 4.5, in a quarter of the packets (two runs each).

**What that uncovered.** At 8,192 processes the job then finished, but one look-up sent 5.8 GB. Every worker wanted the same 180 KB, so its owners listed 8,192 messages each, and for each walked all the tiles of the box.
Now an owner walks only its own part, and a small box that all want is broadcast. The most that a process receives fell from 7.8 MB to 1.4, and the largest process from 84 MB to 25.

## Four ways to run a sparse statement stay
The design wanted two. Lists cannot go, for they alone take keys, computed subscripts and checks. We switched each of the others off, in `bench/sparse/solvers` with
30,000 rows, one process, the least of two runs; milliseconds a trip:

| | As it is | Without | |
|---|---|---|---|
| Traversals: attention, Sinkhorn, factorisation, pruning | 1.4, 1.4, 5.0, 6.0 | 37, 115, 636, 37 | 6 to 126 times |
| The product of matrices: A times A, triangles | 230, 66 | 786, 644 | 3 and 10 times |

So their steps stay too. Others could share a kind, as `Print` and `Fail`, or `Alias` and `Release`, but that would add a flag and delete nothing.
