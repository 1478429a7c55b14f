# A finder of cliffs

## The problem
Three times, programs were tuned until they matched their C++ twins, and three times the next programs that someone wrote were two to five times slower, and the worst hundreds.
One reduction alone is nearly fast enough; combinations are not. `bench/spellings` could not see that, since it varies one task on one grid. Writing twins by hand gives a few programs a day, and they get tuned to.

## The design
`bench/cliffs/find.py` chains two or three of eight tasks: a scan, a reduction along lines, a declared one, sorted keys, a look-up of rows, a short sum, a recurrence along rows, and one in both dimensions.
Each turns a grid into a grid, so any order is a program. A task is one function that writes its Tessel and its C++, and states the bytes that it needs. To add a task, add such a function.

- **The twin** takes twenty rows through as many tasks as it can, in cache, and stores a grid only where other rows read it. It knows that keys come in twenties, and may reorder sums, which favours it. But it scans one row at a time, and its two-dimensional recurrence is serial, so an expert could beat it.
- **Respellings** are made by the writer and not by the tasks: subscripts named by `let`, whole numbers named by `let` or chosen on each trip, and columns stored in reverse.
- **Counts come first**, since they hold on a busy machine: bytes against needs, passes against the twin's, and a respelling's passes, rounds and private loops against the plain program's.

| Tried | Outcome |
|---|---|
| Counting the passes in `explain`'s listing | It lists both versions of a look-up, so a program of 4 passes had 11. `explain --json` counts one. That is still a static count, in which a pass over one column weighs as much as one over the grid |
| A trip's time as the difference of two runs | It came out negative on a busy machine. Only bytes are found so now |
| Comparing the IR of respellings | Not built. There is no normal form yet, so names and numbering differ everywhere. Add it with [the tree of loops](a-tree-of-loops.md) |
| No time limit | One respelling held up the whole run. It is now stopped and flagged |

## The baseline
Seeds 0 to 15, on eight processes, with `--rows 2000 --columns 240 --counts-only`, with [only the rows read being fetched](fetching-only-the-rows-read.md). Every run that finished had its twin's answer. **Fifteen programs are flagged for bytes or passes, and the other for its spellings.**

| Seed | Tasks | Bytes a trip | Needed | Passes | Twin's | Respellings with other steps |
|--:|---|--:|--:|--:|--:|---|
| 0 | scan, look_up, wavefront | **7,298,272** | 484,352 | 4 | 4 | stopped |
| 1 | short_sum, line | 352 | 8,192 | **4** | 1 | chosen, mirrored |
| 2 | key, scan | 6,112 | 8,320 | **6** | 1 | mirrored |
| 3 | short_sum, look_up | 578,272 | 468,992 | 4 | 2 | chosen |
| 4 | short_sum, key | 6,112 | 8,320 | **6** | 1 | chosen, mirrored |
| 5 | recurrence, recurrence, wavefront | **6,720,528** | 23,552 | 4 | 3 | stopped |
| 6 | wavefront, look_up | **6,791,392** | 484,352 | 4 | 4 | stopped |
| 7 | declared, look_up, declared | 71,216 | 468,992 | **5** | 2 | mirrored |
| 8 | scan, key | 6,112 | 8,320 | **5** | 1 | mirrored |
| 9 | short_sum, key, line | 6,112 | 8,320 | **7** | 1 | chosen, mirrored |
| 10 | look_up, key | 77,152 | 469,120 | **6** | 2 | mirrored |
| 11 | look_up, wavefront, wavefront | **10,151,392** | 499,712 | 4 | 6 | stopped |
| 12 | short_sum, short_sum, key | 6,112 | 8,320 | **7** | 1 | chosen, mirrored |
| 13 | key, declared, recurrence | 6,112 | 8,320 | **8** | 1 | mirrored |
| 14 | short_sum, wavefront | **6,720,528** | 23,552 | 4 | 3 | stopped |
| 15 | scan, declared | 176 | 8,192 | **3** | 1 | mirrored |

- Scans, lines, keys and short sums never fuse with their neighbours: three to eight passes, where one would do.
- A recurrence in two dimensions moves its grids to one process and back. If its direction is chosen on each trip, it is no longer a private loop: seed 5 then took over 15 s for three trips on 400 rows of 120. All five such programs were still in a respelling when the whole run was stopped, after 130 s.
- Naming a subscript or a number changed no count at this size.

**There is no baseline of times.** The host's load was 130 to 320 on 32 cores, so the flags `twin`, `scaling` and `slow spelling` have not yet been run in earnest. Do that first, on a quiet machine.
One trial on that host, of seed 15 on two processes, took 0.8 of the twin's time, and 2.7 times as long when mirrored.
