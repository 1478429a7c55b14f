# A fourth search: look-ups, joint loops, replays and rounds

A model that wrote none of the code read the changes from 8190d298 to b27dcaa8, and tried them for 45 minutes. It looked for wrong answers, changed bits, crashes and hangs.
**It found no wrong answer and no changed bit.** It found one crash, by reading, and two faults in what Tessel reports.

## What it found
| Find | How | Outcome |
|---|---|---|
| A dry trip outlived its [weighted matrix](weighted-copies.md) if another product met a NaN, and the worker crashed | Reading: a raw pointer to something that a second rule could free | Mended in a43a9f0c. The search's own reproducer crashed before that, and not after |
| [A stray key was blamed on line 1](bugs/stray_key_of_a_row_blames_the_first_line.md) | Random programs with planted errors | Mended |
| With saves on, `--profile` counts a save at each level of an `each` | Following the manual | Mended. See below |

Two nested `each` loops on two simulated machines showed lines that add up to 52 s, and a busy time of 51 s, in a run of 23.5 s. Nearly all was `saving`.
The cause: members wait in their own saving step while the loop around them is in its, and `Tally::add` in `runtime/meter.cpp` took their time only off the `each` step. Without saves the lines add up.

## What it tried
Builds followed the main branch, so the earlier trials ran on earlier commits. Most random programs' kernels were compiled without optimisation, but for those of the first row.

| Trial | Compared | Count |
|---|---|--:|
| Random look-ups, keyed reductions, reductions along lines, scans, scatters, sorts and transforms; a third inside an `each` | Exactly with the interpreter, on whole numbers. Then bit for bit among processes, threads, two machines and no fusion | 120 |
| The same, with planted errors, which stopped 14 of them | The line and index with those of the search's first commit. One differed, and its index is now the interpreter's | 28 |
| Random stencil loops with products, deferred updates, swaps and changes of weights; some with `TESSEL_FORGET` | Bit for bit with no fusion, at each depth of replay | 130 |
| The same, with sums that read one side of a halo, long fields, empty tiles, teams, and two or three machines | Likewise | 160 |
| Those two again, with the matrix prepared before the loop | Likewise | 310 |
| Replayed arrays of tuples, small arrays, complex numbers and bools, with stores to one component | Likewise | 120 |
| A worker or a machine killed after the first save: random programs and the main job | Bit for bit with one process. No healthy data was called damaged | 36 |
| The main job's four shapes, small, on 1, 3 and 8 processes | Its checker. Then bit for bit at 8 tiles on up to three machines; `latency` at 12 tiles on up to six | |
| The everyday programs, other short ones, and the examples without inputs | Bit for bit on two machines, and to 1e-6 with the search's first commit | 165 |
| Written by hand: sorts of ties, NaNs, zeros and strided regions; transforms whose region changes; joint loops into unlike arrays; weights that become infinite | The interpreter, or the search's first commit | |

## Wrong guesses
- **The crash would not show at first,** even with freed memory poisoned. The matrix was first used inside the loop, so each trip caught up and none was ever [replayed beside the next](replay.md#for-the-next-owner).
  The search's generators had the same gap as the project's test. `explain` promised replays, and a profile showed their code, so both checks of the path misled.
- A sort at low thresholds seemed to hang on three processes. It was the library's old radix sort, which sent 4.6 million messages there, and has since gone.
- A debugger that followed the forks stood still, and cost ten minutes.

## Not tried
- Real machines, RDMA, over twelve processes, or a processor other than this one.
- Ushers, stand-ins, slow disks, frozen machines and cut links.
- Flipped bits in derived data: only false alarms were looked for.
- Programs that read inputs, but for the main job and a few products; derivatives beyond one example; sorts of names.
- A search of a table at a size that needs several machines' memory.

## For the next owner
Let `--profile` count the trips that were replayed beside the next. A test could then require that path, where now it can only hope for it.
