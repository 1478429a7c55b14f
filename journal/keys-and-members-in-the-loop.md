# Keys and members in the loop

This follows [bands](bands.md), and takes its items 2, 3 and 6.

## The problem
The twenty-one programs took 1.78 times as long as their twins. The guess was that inner loops were to blame, and that keys passed through 64-bit columns. Profiles on eight processes said otherwise for the small sizes:

| Program | Its kernels, ms | The whole twin, ms | The rest |
|---|--:|--:|---|
| `heat_budget` | 134 | 160 | Two `Deliver`s took 25 and 15 µs, where a round takes 4.5 |
| `deepest_fall` | 82 | 80 | Steps, and the start |
| `alternating_lines` | 11 | 30 | A wavefront too small to pipeline: fourteen messages in turn |
| `shop_orders` | 145 | 70 | Its kernel, and 56 empty messages a trip |

## What was built, and what each change gained
Unless it says otherwise, a figure is the processor time of a whole run on one process, the least of three, on a Xeon with AVX-512 at a load of 80 to 110. One binary varied by a fifth. About 30 ms of each is the start.

| Change | Case | Before | After | Twin |
|---|---|--:|--:|--:|
| Reductions along the same lines are members of one loop (`passes/join_lines`) | Three sums of an n-body step, each calling one function, ms | 1,340 | 462 | |
| A row of consecutive keys runs in vectors (`loops/keyed_steps`) | `s[key[r], j] += x`, rows of 40; of 500; of 3, ms | 410; 654; 1,194 | 148; 226; 1,048 | |
| A step by key runs in its producer's scalar loop | `shop_orders`, an eighth, ms | 936 | 664 | 302 |
| | A sum by 500 random keys; by sorted keys; `page_visits`, ms | 417; 371; 273 | 345; 390; 294 | 214; 511; 631 |
| Pages for keys that lie close together (`reductions/paged_table`) | `river_erosion`, large: ms in the table's code, over eight processes | 680 | 210 | |
| A bool becomes a float on its bits | `pixel_levels`, an eighth, ms | 282 | 210 | 186 |
| A large constant divides in one digit | `check_digits`, an eighth, ms | 506 | 334 | 246 |
| A segment may have one sliding end | `aftershock_rates` with a ragged mask, 200,000 events, s a trip | Quadratic | 0.05 | |
| A dense input's row sums are no product | A sum and a maximum of 4,000 rows, s | 0.29 | 0.04 | |

On eight processes of an idle AMD EPYC the gains were far smaller. These are whole runs over the twin's, the least of three, before and after:

| Program | Small | Large |
|---|--:|--:|
| `shop_orders` | 3.57, 2.69 | 3.93, 3.93 |
| `pixel_levels` | 2.35, 2.00 | 1.72, 1.51 |
| `alternating_lines` | 4.29, 3.01 | 1.38, 1.60 |
| `river_erosion`, one run | 9.08, 6.66 | 8.86, 6.12 |
| `heat_budget` | 2.66, 2.66 | 1.13, 1.22 |
| `deepest_fall` | 2.01, 2.07 | 1.86, 2.03 |
| `check_digits` | 1.42, 1.42 | 1.87, 1.90 |
| `particle_in_cell` | 1.84, 1.91 | 2.98, 2.94 |
| `page_visits` | 1.63, 2.32 | 2.71, 4.12 |

`page_visits` lost because a table with few elements a key took the form for sorted keys. It has its own form now. That was timed only on the Xeon, on one process with 2.5 elements a key: 501 ms at first, then 645, now 493.

`lower/sibling_statements` and `lower/sibling_reductions` are gone. They had joined only the library's reductions, four at most, with no call or mask. They also kept `min_at` over a 3 x 3 window from being written out, if its result was used twice.

## Choices
**Where a step by key should run.** Four forms were written by hand first. These are nanoseconds an element, in the L2 cache, with AVX-512 / AVX2:

| Form | A plain sum | `shop_orders` |
|---|--:|--:|
| Columns of a block, as before | 1.07 / 1.39 | 2.60 / 3.81 |
| Strips of 64, in buffers that are used again | 0.75 / 0.76 | 2.09 / 3.20 |
| Only the keys in such buffers | 0.82 / 0.83 | 2.40 / 2.29 |
| One scalar loop | 0.78 / 0.77 | 1.59 / 1.52 |

The last was chosen, for producers with little to compute. Others, such as a histogram's, keep their columns. It is a second body of the same kernel, since the kind of table is known only at run time.
A long run of one key still goes into lanes, which decides bits. So the scalar loop tests each strip as the reducer does, and leaves such a strip to it.

**Members keep their own lanes.** One state that is a tuple of theirs would have been less code, but its width, and so each member's bits, would depend on its company. Only the place of the loop does, and `--no-fusion` borrows that, as it does skews.

**Pigeonholes, and not a round.** A small table could ride in a round. But it would then meet identities where it now meets gaps, and would help neither large tables nor scans. The cost was in the messages: about six cache misses each, in turn.

## What failed, and wrong guesses
- **Pigeonholes gained nothing on the EPYC.** `heat_budget`'s two `Deliver`s still take 30 and 15 µs there, half of it waiting. Nobody has profiled the rest on that machine. If it stays so, delete them.
- **The width of the columns was not the cost.** Copying into them took a tenth of `moments` by key. Its step is simply longer than the twin's: five fields and a pivot, against three.
- The first scalar loop gained nothing: a failed check gave a stand-in, which put a conditional move before each address. A check now leaves the loop.
- Consecutive keys were first tried row by row inside the ordinary loop. Rows of three then took 1.6 times as long as before, so they have a loop nest of their own.
- Without the old matcher, two row sums of a dense input made it an operator, eight times slower. One alone had always done so.

## Tallies, and tables that turn crowded
**The problem.** The large `page_visits` had [gone from 2.9 to 4.1 times its twin](programs-after-one-sweep.md). A tile has 2.5 elements for each key, so its table was not crowded: each element asked whether its state was set up, and counted in 64 bits.
Four fifths of the time was at that one increment. A model of the loop gave these nanoseconds an element, on a Zen 5:

| | 64 bits, asking | The same, prefetched | 64 bits | 32 bits | 16 bits | 8 bits |
|---|--:|--:|--:|--:|--:|--:|
| 1,500,000 random keys | 1.71 | 2.05 | 0.91 | 0.61 | 0.67 | 0.51 |

So the question cost more than the width, and prefetching, the first guess, lost. Which instruction of the scalar loop had made it worse than the columns was not found.

- **A table turns crowded** once its first blocks have touched three quarters of its 32 parts. Sorted keys never do. A lower fixed threshold would have made them set up and scan a table of which they use an eighth; remembering the last trip would not help a count that runs once.
- **Counts are cut, sent and combined as tallies** of 32 bits, if the whole sweep has under 2^30 elements. That halves the bytes: 180 MB became 90 on four processes.
- **An owner combines only the keys that its neighbours touched,** and copies the rest. `Combination` and `IndexSet`, 99 ms of a small `river_erosion`'s 1,370, left the profile's top.
- **A window's `index` is a literal, and equal uses share their functions.** The kernel of `min_at` over 3 by 3 went from 135 to 85 ms. Literal divisors in `unflatten`, the first guess, gained nothing and were dropped.

Milliseconds of whole commands on eight processes of a Zen 3, three runs in turn, sorted. Its host had other tenants, and the twins took two to three times as long as they had before.

| | Twin | Before | After | After, without pigeonholes |
|---|---|---|---|---|
| `page_visits`, large | 443, 488, 622 | 1,013, 1,116, 1,188 | **401, 452, 646** | |
| The same, later | 412, 433, 530 | 955, 1,004, 1,016 | **381, 430, 466** | |
| `page_visits`, small | 289, 385, 585 | 421, 467, 815 | 387, 398, 481 | 404, 437, 488 |
| `heat_budget`, small | 342, 435, 578 | 722, 783, 790 | 718, 734, 918 | 647, 693, 760 |
| `shop_orders`, small | 94, 115, 183 | 220, 283, 326 | 262, 266, 274 | 290, 350, 354 |
| `shop_orders`, large | 99, 100, 185 | 293, 420, 539 | 313, 343, 552 | |
| `river_erosion`, small | | 1,503, 1,522, 1,636 | 1,290, 1,298, 1,302 | 1,269, 1,292, 1,402 |
| `river_erosion`, large | | 1,349, 1,639, 1,797 | 1,425, 1,514, 1,577 | |
| `receiver_functions`, small | | 1,074, 1,206, 1,243 | 1,079, 1,113, 1,370 | 994, 1,232, 1,361 |

The last three rows' twin had been built for another processor, and did not run, so their answers were not checked there. All the others were right.
A further round was spoilt by the host, with runs up to ten times apart. So, it seems, was a tiny `moment_tensors`, at 148 to 266 ms before and 232 to 525 after: its kernels take the same processor time in both builds.

**`page_visits` went from 2.3 times its twin to 1.0, and the small `river_erosion` gained 15%. No other change is beyond the noise.**
**The pigeonholes stay.** They seem to gain on `shop_orders`, whose messages are empty, and to lose on `heat_budget`. This host could not show that they gain nothing.

What is left in these programs is not one cause:
- In the small `heat_budget` and `river_erosion`, the `Deliver`s take over half of the time, and half of that is waiting. Each is an exchange among all workers, where the twin has a barrier.
- `river_erosion` moves tuples of 16 bytes where its twin has a stencil, and a paged table takes two passes to find each state.
- `shop_orders` makes twelve trips, so it mostly pays for numbering its rows and for fresh pages.
- In `receiver_functions` the transforms and `abs` take three fifths, and the stack by key under a fifth.

## What stays in `lower/`, and why
| File | Why a loop's members do not cover it |
|---|---|
| `inner_reductions` | Members run side by side. These run one inside another, and must never be stored |
| `windows`, `short_loops`, `unrolling`, `components` | They turn a short loop into shifts or arrays, which ghosts and layouts then serve. That must be known before layouts are chosen |
| `loop_order` | It fixes the order of a reduction, which no pass may change |
| `legs`, `is_wavefront`, `as_serial_code` | Not touched |

## For the next owner
1. **Scans and stores as members.** A scan's result would be a local of the nest. Where tiles cut the lines, the one kernel can run once more for each scan, so nothing is compiled twice. The obstacle is that a reduction which follows a scan must then lose its lanes.
2. A trip's other fixed costs are about 0.4 µs a step, with no cause above a twentieth. Keeping a loop's small temporaries from trip to trip would spare a fifth of that.
3. A short row of unknown length costs 15 ns for its keys. A paged table, a mask and several `+=` to one array still go through columns.
4. Kept `moments` are as they were: five fields for the twin's two. `--summaries` has hardly moved: of eight cases on one process, only `longest_run` by keys gained more than an eighth. It was not timed against its twin on an idle machine.
