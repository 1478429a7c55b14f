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
a look-up learns the keys of only those groups that lie in the range it wants. One that wants keys everywhere still learns every worker's range.

**Found on the way.** GCC 12 compiles `std::ranges::copy` from a span of constant bytes to a loop over single bytes. Every broadcast and long parcel went through one.

## Four ways to run a sparse statement stay
The design wanted two. Lists cannot go, for they alone take keys, computed subscripts and checks. We switched each of the others off, in `bench/sparse/solvers` with
30,000 rows, one process, the least of two runs; milliseconds a trip:

| | As it is | Without | |
|---|---|---|---|
| Traversals: attention, Sinkhorn, factorisation, pruning | 1.4, 1.4, 5.0, 6.0 | 37, 115, 636, 37 | 6 to 126 times |
| The product of matrices: A times A, triangles | 230, 66 | 786, 644 | 3 and 10 times |

So their steps stay too. Others could share a kind, as `Print` and `Fail`, or `Alias` and `Release`, but that would add a flag and delete nothing.
