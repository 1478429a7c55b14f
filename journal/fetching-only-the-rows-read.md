# Fetching only the rows that are read

The first design is described first. [Packed rows](#packed-rows) replaced it, and [one sweep for any table](one-sweep-for-any-table.md) ended the versions.

## The problem
A program compared each of 60,000 rows of 256 numbers with eight rows near it: `sum[f in Features]((sound[one[k], f] - sound[other[k], f])^2)`.
The rows change on every trip. Each of eight processes got a copy of all of `sound` on every trip, 860 MB in all, of which it read about thirty foreign rows.
That is one of the three failures that Tessel exists to prevent, and one process was faster than eight.

## A wrong guess
The plan was to keep a copy for as long as the array's version lasts, since a respelling with an unchanging table had been 2.8 times as fast.
But Tessel did that already, and that is why the respelling was fast. The real program changes its table, so only fetching less could help.

## Options
| Option | Verdict |
|---|---|
| Make `can_look_up` weigh traffic, so that such reads are gathered | A gather stores a position and a value for each element read: 2 GB for each of the two reads here. Not built |
| Fetch the range from the least subscript to the greatest | The last tile's subscripts wrap round to row 0, so it would still fetch everything. Not built |
| Pack the rows, and renumber the subscripts | The right end, since memory then follows need too. It changes kernels, and needs [loops in the IR](a-tree-of-loops.md) to replace the gather. Not built |
| **Keep the copy's shape, and fill only the rows that are read** | Chosen. No kernel changes, so no bit does. Pages that are never touched cost nothing |

## How it works
- The compiler notes which operands hold a table's subscripts (`plan::Operand::picked_by`). It must account for every use of the table in the stage, and the sweep must not write those operands.
- A sweep first fetches its other operands. Each tile then reads its subscripts and marks bands of rows, of at least 8 kB. One all-to-all tells the owners, and an ordinary `Transfer` is planned.
- That plan lasts as long as the subscripts' versions. Subscripts that are new are inspected only if there is at most one for 16 bytes of the table, so inspecting never costs more than about one copy.
- A table that stays while its subscripts change is fetched whole, once, as before. So is one under 256 kB.

## What it gains
Eight processes, three alternating runs of each build, with equal checksums. The host's load was 200 to 300 on 32 cores, so wall times mean nothing. Processor time is user plus system, of all processes.

| Program | Bytes sent, before | After | Processor seconds, before | After | Peak MB, before | After |
|---|--:|--:|--:|--:|--:|--:|
| The above, 15 trips | 12.9 GB | 7.4 MB | 9.8, 8.5, 11.1 | 0.9, 1.5, 1.5 | 596-673 | 49 |
| The same with 400 rows, 1,000 trips | 5.7 GB | 516 MB | 2.6, 2.6, 2.2 | 0.7, 0.8, 0.7 | 14-15 | 12 |
| 20,000 rows of 64, 20 trips; new subscripts on each, within 100 rows | 1.43 GB | 8.7 MB | 0.9, 0.9, 0.9 | 0.3, 0.3, 0.3 | 58 | 16 |
| The same, anywhere in the table | 1.43 GB | 1.43 GB | 1.0, 1.0, 1.0 | 1.0, 1.1, 1.1 | 58 | 58 |
| The same, anywhere, and the subscripts stay | 1.43 GB | 1.43 GB | 0.9, 1.0, 1.0 | 1.0, 1.2, 1.0 | 58 | 76 |

The last row was a loss: the first trip used the plan for the whole table, and both plans kept their messages. So the tiles now add up what they would spare, and fetch the table whole if that is under an eighth.
That alone gave the last row 0.9, 1.1 and 1.0 s and 58 MB, and left the two above it as they were.

## What it does not reach
- A subscript that is a formula, such as `(other[k] + 1) % n`, a field, or made by the same sweep; a table with a border; a table that a function reads. These are fetched whole.
- Only the first computed dimension is narrowed, and a mask is ignored, so rows that it leaves out are fetched too.
- `can_look_up` still asks whether a tile could hold the whole table, since scattered subscripts would fill the copy. If the tiles outnumber twice the reads of each row, elements are gathered one by one, as before. The program above does that from 17 tiles on.

## Testing
`tests/runtime/test_picked_rows.py` counts bytes, and compares random mixtures of twenty reads and eight changes with the interpreter, also with `TESSEL_FORGET=1`.
A build that lost one row passed the first version of that test, which had set its variables after the fixture had copied the environment. It now fails all ten seeds.

## Packed rows
The copy with holes is gone, and so is the matching of subscripts in `emit/operands`. An ordinary sweep now stores the row of each read, so formulas, masks and borders are all covered. The runtime turns those into distances, and fetches the foreign rows by a scatter plan. A gather of a dense array is the case of rows with one element.

| Option for a tile's own rows | Verdict |
|---|---|
| Copy them into the buffer too | Only if most reads are foreign. It would add a pass over the table |
| Leave room after each array, as PETSc's ghosted vectors do | Not built. Arrays swap their storage |
| A test in the kernel of which side a row is on | Not built. It changes the kernels' interface, and every look-up |
| **Distances from one origin, mended when the storage moves** | Chosen. The kernel makes a plain look-up |

A table of a known small size has one version, and so has a changing table whose subscripts stay. Their neighbours then fuse: a trip of an orders-by-customer program went from 4 passes to 2.
Sorted keys also keep a state in registers. Together, on one process of a busy host: 0.48 s before, 0.30 and 0.38 with one version, and 0.24 and 0.29 with both. The twin takes 0.14.

**Not deleted:** `can_look_up`, `lower/versions` and `passes/widen_versions`. A whole copy is still best for a lasting table, or for many subscripts that change, and only the sizes can tell. `Gather` remains for arrays that may be sparse, and `Fetching` for functions outside private loops, so the README's issue about those stands.
To end the versions, make the inspector's sweep after fusion, from the slice of the fused sweep that computes the subscripts. A loop's first trip is also inspected twice, since a `Sweeper` drops its first binding.
