# Keyed reductions and scans without a flooded owner

**Since then** ([reductions-in-the-loop.md](reductions-in-the-loop.md)): scans and reductions along dimensions have kernels of their own, a
[sorted table](reductions-inside-reductions.md) replaced the hashed one, and elements travel in place of large states. The courier and the merger are now part of the scatter engine ([one-off-routing.md](one-off-routing.md)).

**Problem.** A million-bucket histogram from 1,000 processes is 8 GB. On 64 separate machines MPI took
10.9 s to gather 8 MB tables at one root, and 2.2 s to reduce-scatter them. Ours must also keep index
order, give the same bits under any placement, and cost little when few keys are touched.

## Design
Each tile fills a table: a box if the keys are dimensions, else direct or hashed by its counts. The
table is cut into *pieces*, dense or listed, one for each *bin* of the target. Pieces climb nested
groups of workers, a machine's first. At each stage a group shares the owners out among its members,
who combine whatever makes up whole nodes of the fixed tree. A key that a piece lacks is skipped, not
taken as the identity, and what a tile's pieces hold depends on that tile alone; so who combines does
not matter. `all_to_all` takes the same routes, without combining.

Sending straight to the owners needs a million messages at 1,000 workers, and gives a hot key's owner
a state from each. It is used only along dimensions, when results are large and nearly local.

The worst of 1,000 workers on 20 simulated machines (`TESSEL_FULL_SCALE=1`, `tests/reductions` and
`scale_test.cpp`, which also checks the kernel's socket counts); the limits are 24 and 64 MB:

| A million 8-byte buckets | Received | Peak resident |
|---|---|---|
| By key, all touched everywhere | 9.2 MB | 40 MB |
| As an array in the state of a whole reduction, left distributed | 9.2 MB | 40 MB |
| The same, when a later statement needs all of it everywhere | 17.6 MB | 55 MB |
| As two arrays of `i32` and a number, likewise | 17.6 MB | 38 MB |
| As an array in the state of each of 16 columns | 13.6 MB | 45 MB |
| Two touched buckets of such a state | 5.6 kB | 19 MB |
| One hot key | 3.3 kB | 8 MB |

The row of columns failed twice. First it counted as "nearly local", since everyone served just 16 owners,
and each of those heard from everyone. Then, in groups of four cut evenly, it received 37.8 MB: a run
of 13 tiles is up to five nodes of the tree, so little was combined. Heavy states now travel in groups
that follow the tree instead of the machines (b5c5d81).

## Arrays in a state
A user's histogram is often a whole reduction with an array in its state. At first only a state of exactly one array and one loop was sliced,
and everyone got the result; one counter beside the array made it a single lump of 8 MB. Now (4949c07) lowering derives, for each field that
combines by itself, a reduction whose state is one element (`lower/strands.h`). Those are compiled like any other, so the kernels' interface lost
a function. If the result is read only by elements, the same derived reduction sends it down the keyed path, which already skips untouched
buckets and knows any layout. Stopping the all-reduce half way was the other design; it was not built, because its shares follow strips
and ranks, and would have had to be moved again. A lookup by another array's values, or in a scalar loop, would be far slower on a distributed
array, so those keep the whole result. So do a tuple of results and a `finalize` that computes.

## What the profile changed
- **Finding a key's owner** cost 17 ns in the main job, more than hashing it. We had assumed that a
  target's tiles are runs of keys, but a 64 x 16,384 histogram is cut both ways. A table of segments
  (7c804a2) made it 2 ns. Giving targets a row layout would also balance the owners, since a
  histogram's middle is crowded, but a layout must not depend on which statement uses a region first.
- **A bit for each key** of a direct table (be328b7) cost 1.1 ns an element to keep. A flag for 64
  keys, which is only read, and a comparison with the identity afterwards (6a11b87) cost 0.4 ns.
- **Key kernels were not vectorised** by GCC 12, because of a bounds check with two comparisons and a
  call that was not inlined. Mending both took them from 4.2 to 1.4 ns an element, and running them
  in strips of 64, not in lanes of 8, to 0.75.
- **Cold memory** is what is left when a histogram is taken once in 50 iterations. Bins shrank from
  65,536 keys to 8,192, and reductions whose `combine` only adds, multiplies or takes extremes of
  integers skip the tree at the owner (a23f4f6).
- **AVX2.** All of the above was tuned on AVX-512, and the machine that we time on lacks it. It cannot convert a vector to 64-bit integers, so
  key kernels ran one element at a time. An exact conversion in two halves vectorised, but with saturation it was most of a loop of 45
  instructions a vector. A loop that stores no array now takes a short way, good below 2^51, and runs the block again if it met anything else
  (`SpeculativeStores`, 7cac7b5). With that and the test of the flags moved into the accumulating loop, few buckets went from 1.56 to 0.64 of the twin's time.
- *Wrong:* that the hashed table was bound by the chain through its count of keys. A search without that chain took about half as long again.

## Scans
A scan rearranges the dimensions so that its order is row-major; each tile is then some runs of that
order. Only the runs' states travel: they are dealt out in order, scanned over tiles along the fixed
tree, and sent back. Moving the elements to a row layout would have been simpler, but sends all the
data twice. Lines that no cut crosses send nothing. A scan along a dimension other than the last
gathers strided elements, and has not been tuned.
