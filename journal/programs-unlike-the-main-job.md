# Programs unlike the main job

## The problem
The passes were written while looking at one program. To find what they missed, about seventy statements were written as a seismologist
would (staggered grids, moveout, stacking, multigrid, the library's solvers), and each one's plan and time were read. Most ran at the speed
of a plain loop. Those below did not. Times are from a busy Xeon, before and after in turn, so trust only the large ratios.

| What a user wrote | What happened | Cure | Gain |
|---|---|---|---|
| `u += dt * laplacian(u)` | The function's result was stored, since computing it in place would read new values | The new `u` goes where that result was, and the two swap | 2 passes to 1 |
| A red-black sweep | Likewise, and then a masked copy | The mask becomes a choice between the new value and the old | 2 passes to 1 |
| `u = stencil(u)`, then `sum(u)` | The swap stood between them | The swap waits | 2 passes to 1 |
| `[Interior] v += dx(s) + dy(s)`, with functions of the whole grid | Each result was stored, as its region was another | Substitute, and test once that the interior is inside | 5 x |
| A recursive V-cycle | It knew neither its arrays' borders nor that they share a region, so every read was checked | The checker passes on what it knows | With the above, 1.2 x |
| The library's `cg` on a stencil | `if curvature == 0 { break }` kept `q` stored, and a check that two regions agree kept the loop from rotating | Substitute past an exit; drop checks that are known to hold | 96 bytes a cell to 64 |
| NAS CG | `q = A p` is used twice, and was **computed twice**: "a product is free to emit" is true only if its sums are made before it is emitted | A product that is emitted again keeps its result, if it has over two nonzeros a row | 1.4 to 1.6 x |
| The wave | Only loops that fed a reduction prefetched | All do | 1.3 to 2 x on one process |
| `v *= table[material]` | A gather: positions stored, compared with last time's, then copied one by one | See below | 10 x |
| `d - stack[station[s], t]`; `d[s, int(time)]` | Likewise | Likewise | 4.5 x; 2.4 x |

## Look-ups
A gather must be general: the subscripts may name anything in an array that no process can hold. But most name a small table, or the
row that the process already has. Three designs were weighed, and the last was built.

- *A faster gather* needs no change to the compiler, but still stores and reads an array of positions.
- *Indexing inside the user's own loop* is fastest. But whether a tile can hold the table depends on sizes, so every such statement would
  exist twice, reductions and all, and the two would run on different tiles and round differently.
- *Two ways to fill one temporary array*, chosen at run time by `kernel::can_look_up`. The statement that uses the values is the same
  either way, so no bit depends on the choice. It costs one extra pass over that temporary.

The copy of a small array is kept until the array changes, which also spares a depth profile or a filter its messages on every step.

## Left alone
- A dense matrix product takes 1.4 ns a term, a scan down the first dimension 14 ns an element, and a scatter without `+=` 35 ns.
- Kirchhoff migration stores a value for each pair of pixel and trace, so it must be written as a loop over groups of traces.
