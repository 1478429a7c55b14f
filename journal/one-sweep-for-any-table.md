# One sweep for any table

## The problem
A read at a computed subscript had four ways, and lowering chose among them with an `If` of two versions of the statement:

| Way | For | Its fault |
|---|---|---|
| A whole copy on each process | What `can_look_up` reckoned that a tile could hold | Eight processes copied the table eight times, on each trip that changed it |
| [Picked rows](fetching-only-the-rows-read.md) | Larger ones | With changing subscripts, a plan on each trip: 5 ms for 184,000 look-ups |
| `Gather` | Arrays that may be sparse | Two more arrays of the statement's size |
| `Fetching` | Functions | It stored every call's result first, and read each element through a call |

The `If` ended fusion, so `versions` and `widen_versions` moved neighbours into it. Five of [twelve fresh programs](twelve-fresh-programs.md) were slow for these reasons. Their twins just read a shared array.

## Options
| Option | Verdict |
|---|---|
| Keep the table's shape, and fill only the pages that are read | One kernel. But a scattered element costs 4 kB, so a million of them take 4 GB. Not built |
| One kernel that always reads distances from a column, which an inspector fills ahead or just in time | One kernel. But the commonest case pays for a column, and loses interiors and `look_up_at_float`; and a function with a loop has no fixed number of reads. Not built |
| A directory or a perfect hash in every look-up | Doubles the gathers of a table that is at hand. Not built |
| Choose at launch, by the foreseen sizes and machines | A plan would then depend on the machines, and its temporaries on layouts and so on bits. Not built |
| **One sweep, and a second spelling of its kernels** | Chosen. A table that is at hand costs nothing extra, and the passes see no branch |

So there is one sweep, but **not one kernel**: each nest that reads a large table is written twice, the second time as a plain scalar loop.

## How it works
`runtime/table_reach` chooses for each table, from the real sizes:
- **In place,** if a tile reads only its own rows.
- **One copy for a machine** (`dense::SharedCopy`), in shared memory. On one machine each tile copies its own elements and nothing is sent, so this is the rule there unless the reads are very few. The counts of bytes leave that copying out.
  On several machines it serves if a machine makes at least twice as many reads as the table has elements.
- **A search** otherwise (`runtime/large_tables`). Trials of the sweep's own kernels store to scratch, and note what they miss. So masks, borders, nested subscripts, functions and fused neighbours need no analysis.
  A stage that may be repeated is tried in earnest, and so runs once if it misses nothing. A search gives way to a copy when it has cost more.

Lowering still stores the subscripts first where that is right at any size: for rows of eight or more, and for a list of subscripts that stays while its table changes. The runtime may lead those into a shared copy too.

**Huge pages.** Shared memory has small pages on most systems. `MADV_COLLAPSE` gives it huge ones. For 64 MB in one process, in ms of processor time: the first touch took 41 before and 16 to 21 after, two million scattered reads 18 and 10, and freeing it 11 and 1.

## What it gains
Tessel's time on 8 processes over the twin's on 8 threads, small and large, on an idle EPYC (Zen 3). These are single runs, with checksums right. The new build also has [a quicker start](a-quicker-start.md), worth 8 ms, and joint loops along lines.

| Program | Before | After | What is left |
|---|--:|--:|---|
| `aftershock_rates` | 3.07, 7.51 | 2.25, 1.64 | Uneven work: the tiles wait for a third to a half of the time |
| `read_errors` | 7.22, 1.23 | 1.21, 0.94 | |
| `template_matches` | 3.32, 8.30 | 3.27, 3.51 | The window's sum. At the small size each of twelve rows also went from every tile to every other; since then one machine shares small tables too, and its workers meet twice for all of a sweep's copies |
| `river_erosion` | 9.65, 6.80 | 8.13, 3.63 | An update by key |
| `particle_in_cell` | 2.12, 2.66 | 1.89, 1.61 | |
| `similar_songs`, `shop_orders` | 1.22, 1.17; 3.37, 4.00 | 1.19, 1.19; 3.20, 4.03 | They pick rows, as before |

**It did not shorten compiling, or the source.** Four programs took 5.4, 2.0, 4.1 and 3.9 s of processor time to compile before, and 4.9, 1.8, 4.7 and 3.3 after (one cold run each, with other changes between).
`lower/` lost 476 lines, but `src/` gained 400.

## What went wrong
- Two planted bugs, a shared copy that is never renewed and a trial that stores in earnest to what it reads, each fail `tests/runtime/test_large_tables.py`. But 100 programs of `compare.py --as-large` passed with both.
- **An old bug.** `1 div k + halvings(k)` hung for `k = 0`, since C++ may evaluate the call first. Only the fetching version had ordered its checks, so the test passed on four processes and nobody had tried one. `ir/evaluation_order` now serves all code.
- Trials first went by slabs. A chain of 300 links then repeated all the good blocks of its slab 300 times. Counting those as useful never gave up, and counting them as waste gave up too soon. Now each block is tried until it is complete.
- A search forgets old elements after its first trial, so blocks that were complete must be tried again.
- The tests that count bytes ran on one machine, where they would now pass whatever happened. They run on four simulated ones.

## What the next owner should do
- **`lower/versions` and `passes/widen_versions` remain,** only for `if_updates_are_few`. When an update by key has one version, delete both.
- A search that stores in place, groups by key or runs along lines computes everything twice on each trip, in scalar code. Skip the trial when nothing that feeds a subscript has changed. Reads that stay near their tile, as in advection, would be better served by a box and the fast kernel.
  None of this was timed on several machines.
- Private loops, and arrays that are given to C, still take a copy for each process. They could use `SharedCopy`.
- Give `tests/random/programs.py` a large table that changes while a loop looks it up.
- Large messages could ask for huge pages too.
