# Tiles, layouts and how a sweep reaches its operands

**Problem.** Every bit of a result must be a function of the program, its inputs and T, on any number
of processes. Regions are run-time values, so layouts cannot be chosen by the compiler. And at 2,000
machines nothing may cost T per iteration, or T squared at set-up.

## A layout is a k-d tree
A process grid (px, py, pz) was the obvious choice, and was not built: it has no answer for a prime T
but slabs, and the sparse planner wants cuts placed by work. A tree of T - 1 cuts takes 16 bytes a
tile, and gives "who owns this position" and "who overlaps this box" in logarithmic time. Both ends of
every halo and fetch work out their messages from it, so planning sends nothing.

The price is rounding. Halving 512 x 512 x 256 into 1,000 tiles with whole rows leaves the fullest
1.10 x the mean (17 x 17 rows against 16.2 x 16.2). Sharing the tiles in proportion to each rounded
cut, which I expected to cure that, changed nothing there. At the target's size (4000 x 4000 x 1250 in
2,000 tiles) it is under 1.03.

## Which region gets which layout
Equal regions share one layout, from a registry that is part of every snapshot. A region that mostly
overlaps an array's, such as a grid's interior, is cut at the same indices, so that a stencil over it
needs only ghosts. The first version had two faults, both found by reading it again (0ee3da3):
- It also carried cuts to a *longer* region, whose whole excess then fell to the last tile: 0..1,300,000
  after 0..1,000,000 in 100 tiles would give one tile 24 x the mean. A derived layout must now stay within
  1.5 x of its model's fullest tile.
- Any region could be the model, so layouts depended on the order of sweeps, which fusion changes. Two
  sums over 1..3333 and 200..3033 in 7 tiles gave 38.0427013616994 fused and 38.042701361699386 unfused.
  Only the regions of arrays are models now.

**What is still not true.** If fusion removes or reorders the only arrays over one region, a *different*
region that overlaps it by 70% or more can get another layout than with `--no-fusion`, and floats
summed over it other last bits. Reruns, resumes and process counts are not affected. The cure is for
the compiler to name each region's model before it optimises.

## Operands
A sweep's tile uses its own storage, or that and its ghosts, or a copy of the bounding box that it
needs. One mechanism (`arrays::Transfer`) serves halos, transposes, floods, strides and changes of
layout. Timings are from a busy machine (load 40 to 60 on 32 cores), in alternating runs.

| Change | Work | Before | After |
|---|---|---|---|
| The points of a stencil share one copy (a96a0ff) | 9-point restriction from 128^3, 200 times, 2 processes | 0.94-1.10 s | 0.30-0.34 s |
| Only operands whose subscripts moved are bound again (a96a0ff) | `u[k % 3, i]` over 16 cells, a million times, 2 processes | 8.2-10.7 s | 7.0-7.4 s |
| Gathers and scatters keep their plans while the positions keep their *values* (457276b) | 4 million random positions, 30 times, 4 processes | 12.1-12.9 s | 1.8 s |
| The same, when every use plans | the same, twice | 0.96-1.31 s | 1.28-1.47 s |

The last row is a loss. Planning went from sorting to hash tables, which I guessed would be faster;
on random positions they miss the cache at every step. It was accepted for the row above it, since
meshes outnumber particles. The first version kept a gather's plan by the positions' version, which
never matched: the compiler computes them anew each time.

A copy is made of the whole box even if only a layer of it is missing. So three time levels in one
array, `u[k % 3, x, y, z]`, pay for a temporary and a copy that three arrays do not.

## What a step costs
Microseconds an iteration on one process, over a million iterations on tiny arrays, same busy machine:

| One sweep | With a sum | `history[k, j] = ...` | A stencil into a temporary, declared and swapped | One element stored, one read |
|---|---|---|---|---|
| 0.19 | 0.31 | 0.75 | 0.86 | 1.35 |

At 1,000 processes on `latency`, no function of the executor took over 0.7% of the samples; switching
between processes took more than half.

A region that is new in every iteration is the exception: an array over it needs a new layout, which
takes time in proportion to T. A row-by-row recurrence with a temporary took 5 us a row with one
tile, and 105 us with 64 tiles in one process.
