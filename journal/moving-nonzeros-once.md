# Moving each nonzero once

**Problem.** Placing a matrix peaked at 3.6 times its file, sent 3.2 times its bytes on 136 machines, and is most of a recovery. The aims were 2, 1.5, and three times the speed.
A profile put half of the working time in the kernel's zeroing of fresh pages.

## Changes (40952247)
| What it did | Now |
|---|---|
| Evening out the sorted entries copied all of them twice, though only the ends of a worker's list move | The list keeps its memory |
| Parcels were kept, and then unpacked in their senders' order | Each bin is told first what will come, and entries go straight to their places. Sent entries give their pages back |
| 8 bytes a column | 4, and a piece's head has the upper half |
| Every wave sent a parcel to every bin, and short ones are passed on up to three times | A parcel waits until it is long, and while what would follow it is short |
| Stores that build a matrix carried stamps of 8 bytes | None, if the workers' positions lie apart |
| Transposing held two copies of everything | One vector at a time |

| 3 processes, `rays` four times over: 1e8 nonzeros | Before | After |
|---|---|---|
| Peak memory over the file | 3.5 | 2.1 |
| Sent, over the file | 0.91 | 0.69 |
| Processor seconds, the median of three runs in turn (a very busy machine) | 8.7 | 5.0 |
| Sent, by `skew` on 64 processes and 16 simulated machines | 2.06 | 1.55 |

By itself, waiting while the rest would be short took the last row from 1.70 to 1.55. What remains there is pairs of workers that have under 16 KB in all.

**A wrong guess.** Giving pages back first lowered the peak only from 404 to 327 MB on `rays`. The allocator took the emptied ranges for the next vectors, while free ranges that had pages lay idle. They are now unmapped when the move ends.

**Missed: the speed.** What is left is flat, but for page zeroing, which is about 30%: 50 fresh bytes a nonzero, where the peak is 25. The allocator could move its free pages into a new mapping with `mremap`, and not drop them.
Below twice the file, a list would need 32-bit columns too.

**Moving free pages was then tried, and lost** (5bd4776b). `rays` on 3 processes of a busy machine, three runs in turn:

| | As it is | With `mremap` |
|---|---|---|
| The largest process, MB | 250 to 254 | 292 to 294 |
| Set-up, s | 1.02, 0.37, 0.44 | 0.63, 0.51, 0.50 |
| Processor ms that clear pages | 1,382, 49, 51 | 640, 216, 300 |

The same pages took from 49 to 1,382 ms to clear. So that 30% is probably the hypervisor backing memory that the guest had given up, and clearing itself is 5%. A moved page counts at once, though its vector fills only as another empties.
With 32 processes on the 3 cores one pair of runs favoured it, 0.76 s for 1.09, which is within that scatter. The rest is flat: filing panels and ordering rows take a tenth each.

## One tile of 2.2e9 cells
It took twice the memory, and 115 s to its first step. A product numbers a tile's elements in 32 bits, so the compiler makes no operator if a side has over 2^30 elements a tile (`has_vast_side`). Each product is then a traversal,
whose result is a whole array. With one `f32` vector on one tile, 1024 x 1024 x 1024 cells peaked at 4.4 GB, and one plane more at 9.2. The 115 s were not reproduced. One core builds such rays at 0.7 us a nonzero (busy machine), which could explain them.
The limit stays, and the manual names it.
