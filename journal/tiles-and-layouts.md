# Tiles, layouts and how a sweep reaches its operands

**Overturned in part:** a layout is no longer a table of T - 1 cuts; see `no-table-of-tiles.md`. Nor is it settled for good; see `laying-out-again.md`.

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

**The wrong cure** for the second was to let only the regions of arrays be models. Fusion also removes arrays,
and frees them at other times, and the registry forgot whatever no array held. A random program showed it once;
`tests/language/reductions/layouts_ignore_fusion.tsl` shows it on demand. We weighed three real cures:

| | |
|---|---|
| A layout is a function of its region alone | An interior no longer lines up with its grid, so its stencils would copy whole tiles. Rounding bounds to a coarse lattice only moves that cliff to sizes that nobody can foresee. Operators could not choose layouts at all. |
| The compiler names each region's model | Equal regions must share a layout, and in a recursion it cannot tell which are equal. |
| Settle layouts by steps of their own, in source order | Chosen (9a7d887). |

Before any other pass, `choose_layouts` puts a `Settle` step before the first use of each region, and a `Prepare`
before the first product with each operator. Passes keep these in order and never remove them. Uses may still
move freely, because the registry now only grows: an answer, once given, stands. Nearly all such steps run once,
outside loops, and the main job has as many rounds and passes as before. One test of fusion did fail at first: a
`Settle` at the head of a loop hid the sweep behind it from `rotate_loops`, so they are hoisted.

A registry that only grows must stop somewhere. It keeps how to make each layout, not its cuts, for the first 256
regions of each rank. Those then decide the layouts of all others, which need no entry. The price is speed alone:
after so many regions, a new grid is no model for its interior, and a new operator cannot choose its layouts.

A region that a loop goes through a layer at a time takes its layer's cuts ([why](a-new-users-trial.md#a-second-trial)).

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

The box can be far more than a tile reads. `flat[j * n + i]` brought most of the array to every process (5.0 of
8.4 MB at 40 processes), and a region with a stride of 10^12 over a bordered array asked for terabytes. A box over 16
times the tile's own share of sweep and array is now picked element by element (1f539e2, 7b54642).
`tests/runtime/test_nothing_is_collected.py` holds twenty constructs to a quarter of an array at 128 processes.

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
