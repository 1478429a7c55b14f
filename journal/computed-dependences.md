# Computing a nest's dependences

This overturns "the tiles of a serial nest take turns" in [private-loops.md](private-loops.md). All times are from a host with a load of 50 to 200 on 32 cores, so only factors above 1.5 mean much.

## The problem
- A table that is filled by diagonals was recognised by its form, and ran on one process. With a sign that is chosen at run time, each diagonal was a step: 260 to 490 times its twin.
- A call of a function that reads an array kept any loop in step.
- `counts[c, l, bin] += 1` went through a gather, a scatter and sparse storage.
- A shift on an earlier line gave an array a layout that made a later loop 100 times slower.

## Recurrences
| Design | Outcome |
|---|---|
| Unswitch on each sign and choice, and take distances in the compiler | Not built. Three choices make eight kernels, and a distance that is a `param` is still unknown |
| Read the neighbours' elements from ghosts | Not built. It pads every row, and halos come all at once |
| **The compiler shows only that bounds and subscripts are affine; the runtime computes the rest from their numbers** | Chosen: `runtime/affine_nest.h`. One kernel serves every direction |

The runtime inverts the map from counters to the stored element, turns each distance forward in time, and asks that no two point opposite ways along a dimension. It cuts each tile's box at the nest's bounds and the arrays' edges, so most boxes run without tests.
`Wavefront` now takes any number of dimensions and any layout, and the older legs use it too. An error still names the earliest trip as written.

The kernel takes bands of eight rows by diagonals, so that elements overlap in the processor. As loops of the program's own tree that took 6 ns an element, since each trip tested for a trap. As plain C++ loops it takes 3.4 ns, and the twin 6.8, on one process.

## The other changes, each by itself
| Change | Program | Before | After |
|---|---|--:|--:|
| Rows that a loop only reads are copied once, and not priced on each run | Time warping of 48 traces, 4 processes | 10 s | 0.09 s |
| A store to an index's own rows is a private loop of one trip, and short rows stay dense | 4,000 chains, 1,000 counted trips | 1.03 s | 0.18 s |
| Its costly subscripts are stored first, by a sweep in vectors | The same store, one process | 17 ns | 9 ns |
| A store at a computed place of a small array is written without branches | A chain's step | 185 ns | 31 ns |
| Procedures are written out in a private loop | Five nests on 189 x 198, 3 processes | 10.8 s | 0.07 s |

Functions in expressions are written out too. Rays that are listed by event are dealt out again by station (`runtime/errands.h`). For 100,000 rays in 400 MB of tables, on four processes, one run of each:

| Seconds in the loop | By station | By event |
|---|--:|--:|
| The function pasted in | 2.9 | 2.2 |
| The function called | 2.3 | 2.5 |

By event, a call outside the loop took 0.5 s more, and the sparse rows took 0.6 s to reach their owners.

## Against the twins
The chains took 2.23 s beside the twin's 1.94, in one run on four processes. `versus.py -n 8`, small and large, gave 0.35 and 0.50 for `warp_distance`, 0.96 and 0.35 for `warp_either_way`, 1.5 and 2.7 for `shop_orders`, and 2.3 and 1.5 for `similar_songs`.
**Those eight are no verdict.** The load was about 140, and the twins, whose threads are bound to cores, took 2 to 22 times as long as earlier. Run them again on a quiet machine.

## Wrong guesses
- Private loops were never tried at the top level of a program, so a ray tracer there took a round for each step. Nobody had noticed, since all the tests were inside an `iterate`.
- I took a call in scalar code for an expression. It is a statement, and the first random test took four minutes.

## What the next owner should do
- **Skew.** Reads that point both ways, such as `[i - 1, j - 1]` with `[i - 1, j + 1]`, still run one tile at a time. So do nests that assign an outer scalar. That is why `as_serial_code`, `is_wavefront` and `legs` are **not deleted**.
- `explain` says that a recurrence may be declined, but not whether it will be, since the numbers come at run time.
- A nest at the top level whose trips are iterations still takes a step for each.
- `+=` of floats where indices share a row is still a sum by key, since the manual has the terms added up first.
- A recurrence uses one thread on each tile.
