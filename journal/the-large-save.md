# The large save: why the bound stands

**Problem.** At 2,000 machines a save takes the fullest disk 185 ms, which holds an iteration of 5.3 ms to 7.4. A disk that was busy for all 50 iterations would allow 3.7. On `grid` saves are a fifth of the job.
No schedule of equal saves does better. This entry has the argument, what the disk really does, and [a later round](#the-second-round) that gained 5% in the model all the same.

## No placing of whole saves helps
Let save j be taken at iteration s(j). It must be stored before the job passes s(j-1) + 50, so the disk can work on it only between those two. Iterations from there to s(j+1) run beside an idle disk, and there are s(j+1) - s(j-1) - 50 of them.
Summed over n saves and N iterations, the job takes at least `n S + max(0, 2 N - 50 n) t`. That is linear in n between N / 50 and N / 25, so uneven intervals and mixtures of hiding and stopping cannot beat both ends.

| Idea | Outcome |
|---|---|
| Write a tile's first pieces before all are packed | It is so already: the first write begins 1 ms into a staging of 20 |
| Save `m` less often, or apart from `r` and `p` | To bring it forward needs every `p` since, which is a replay of over 50 iterations |
| `m` from logged scalars and neighbours | That is the relation that is used already. The scalars give nothing without the vectors |
| Save half of the tiles 17 iterations after the other half | `t >= S / 33`, so 6.1 ms with the log. **It is the only idea that beats the bound,** and was not built. The early half must be replayed alone, from a log of all that the late half sent it, and exports and resized recoveries would need that too |
| The save at the end of a pass has only `m` | The job had this already, and **the model had not:** 7.1 ms for 7.4, or 2 s. That is a correction and no gain |

## What the disk does on `grid`
32 processes as two simulated machines on a Zen 3 virtual machine, seed 7. A full save is 575 MB for the four copies, which all go to one virtual disk.

| A small program writes and syncs 512 MB, in requests of | 1 MB | 3.1 MB | 4 MB | 32 MB | 4 MB, from four threads a file | 4 MB, always the same bytes |
|---|--:|--:|--:|--:|--:|--:|
| GB/s | 5.0 | 5.4 | 5.9 | 6.1 | 6.0 | 6.4 |

So it takes one request at a time, for 40 us and 0.16 ms a megabyte: the speed of one thread that copies memory, presumably the hypervisor's. That would explain why a save takes twice as long beside the workers.
They saturate the memory, and one thread's copy is bound by its latency. We could not look at the host. The save's own traffic is no explanation, since a window that takes the whole copy in the first 30 ms leaves the disk as slow.

A save moves about 2.1 GB through memory, which is three iterations' worth: packing reads 0.67 (`r` and `p` twice) and writes 0.29, the receivers copy 0.29 in and out, and the disk reads 0.58.
Packing takes 20 ms, and the rest costs the workers about 12.

Milliseconds from the snapshot to the last write, in three rounds on a disturbed host. All variants wrote the same model and history.

| | Stopping every 50 | Hidden, every 25 |
|---|---|---|
| Runs of up to 4 MB, which averaged 3.3 | 141, 140, 145 | 298, 266, 260 |
| **Runs of up to 16 MB** | 137, 146, 134 | 285, 250, 260 |
| Held workers sleep at once (**now after 10 ms**, for 50) | 137, 131, 136 | |
| 16 MB, and a window for the whole copy | 139, 139, 153 | 291, 269, 246 |
| 32 MB, and a window of 96 | | 298, 252, 245 |

The two that were kept gain about 3 and 5%, which is at the edge of the noise. Parcels of 1 MB, received in turn on their workers' cores, were level.

**The disk sets `grid`'s pace either way.** If it needs S while the workers stand, and runs at half that speed beside them, 25 hidden iterations take `S + (20 ms + 25 t) / 2`. So half of any gain in t is lost to it.

## The bits of `m`
Not reduced. Each bit a cell is 0.75% of a save. The 5.5 bits on the tiles' faces need the neighbours' `m`, so a halo in each snapshot and each restore; the 5.2 under the rays need the operator in `tessel export`.
Better codes for the rest would spare about 2 bits, and each is a format to read for ever. [The earlier table](the-floor-of-a-save.md#the-bytes) stands.

## The second round
The modelled command went from 68.0 s to 64.3, or 64.7 when the final code was counted, and **the target of 60 is missed.** The fullest machine writes 360 MB, for 372; the target was 250 and the floor is 295.

| By itself, on the same counts | Modelled seconds |
|---|--:|
| Before | 68.0 |
| Alternating intervals | 65.8 |
| Prefix codes | 66.3 |
| Both | 64.3 |

Of that gain 0.1 s is none: the bytes are now counted in later saves, on throttled disks, which gives the old build 134.6 bits a cell for 134.9.

### The disk rested after each small save
The bound above is for equal saves. The one at the end of a pass needs 15 iterations of lead and had 25, so the disk stood for 10 in every 200.
That lead cannot simply go to the next save. Two intervals in a row must come to 50, so with eight saves in 200 iterations every pair is exactly 50, and the only freedom is to alternate: 16, 34, ..., 16, 34.
Now the disk hardly rests. A pass takes seven saves' time and 16 iterations, so **a quicker iteration gains next to nothing.**

We ran the real pacer on about 1,500 combinations of a pass's length, a save's length, staging, hindrance and the small save's share, and compared each with the old pacer's time:

| | Best | Worst |
|---|--:|--:|
| Alternate in passes of any length, and drop the plans that a limit would overrule | 0.92 | 1.14 |
| Keep those plans, and shorten the limit at every pass's end for the next pass's first save | 0.92 | 1.25 |
| Both only if the pass is a multiple of 50 | 0.83 | 1.05 |
| **And longer than 50** | 0.92 | 1.002 |

An exact plan by dynamic programming would serve any length, but takes some 500,000 steps, while the workers may be waiting for the gate. It was not built.
The first form never began to alternate: the small save's own limit lay 25 ahead, and forbade an interval of 16 after it.

**Measured, it gains about 1%, where the model says 3.** `bench/whole_job/slow_disk.py` ran both at once, at a load of 40 to 450 on 32 cores. Its iterations were then slower than they should be, which leaves less rest to remove. Seconds:

| | Even disks: before | After | One disk halves its speed: before | After |
|---|---|---|---|---|
| As it is | 68.7, 69.0, 68.4 | 68.0, 68.4, 67.4 | 70.5, 70.3, 69.8 | 70.5, 69.6, 69.3 |
| `--save-ms 165` | 61.1, 61.3, 61.3 | 59.6, 61.3, 61.4 | 62.6, 63.1, 63.1 | 62.0, 63.0, 62.6 |
| All times doubled, 20 passes | 63.4, 65.8, 64.0 | 62.9, 65.4, 61.2 | 65.2, 67.1, 63.7 | **66.1, 68.8, 64.1** |
| The same, 12 passes, on a calmer host | | | 39.2, 39.4 | 38.4, 38.4 |

The last row was run to explain the worse one above it, and did not repeat it. Its events show the mechanism: a usual save took 395 ms, and the one after the small save about 500 before and 400 to 450 after.
The pacer chose 17 to 21 iterations for the short interval.

The simulator's jobs have no passes. With a patch that gave them passes of 100, which is not kept, 12,000 fresh schedules had one violation: a sound disk was named in seed 77000029, as it is with the old pacer.

### Prefix codes
Bits a word and nanoseconds to pack it, on one tile of `grid` at 128³ that is rich in rays, at iteration 100 of passes 1 and 10. One thread with AVX2, the best of 40:

| | Before | Now | ns before | Now |
|---|--:|--:|--:|--:|
| `m`'s differences | 27.2, 27.4 | 24.3, 24.5 | 1.6 | 2.4 |
| The same where no ray passes, without faces | 8.5 | 7.6 | 0.9 | 1.5 |
| `p` | 56.5, 56.6 | 55.4, 55.5 | 0.7 | 1.3 |
| `r` | 56.7, 57.1 | 56.6, 56.7 | 0.7, 1.1 | 1.4, 1.8 |
| `m` at the end of a pass | 56.5 | 54.7 | 0.9 | 1.6 |

A whole save, counted at the disk, fell from 134.6 bits a cell to **130.5**. Unpacking takes 6 ns a word for 2.5, which is some 4 ms of a recovery at the real size.
On one process the slower packing would cost more than the bytes spare. So a worker uses these codes only if it was held for its last save by over half of its own packing time: the disk then lags, and slower packing beside it costs nothing.
By arithmetic they gain 0.6% of `grid`. No test checks that choice; `count_saves` in `bench/whole_job/counts.py` shows it.

| Tried in NumPy, and not built | Bits spared |
|---|--:|
| `p` by least squares from the planes before it, and from `r`: 1.6 to 2.6 bits of magnitude, of which the codes above already have about half | About 1 |
| `r` likewise, from its own neighbours and from `p` | 0.3 to 1.1, less the same |
| The exponent's step from the last word alone, for the higher of two | Loses 0.3 on `r`, and 0.1 on `p` |
| One or two bits of the mantissa in the step | 0.05 to 0.15 |
| Rice codes for the differences | Loses 0.1 |
| `m` on the faces and at a pass's end, from a star in the planes before: 3 bits in the first pass and 8 in the tenth, but only where that star exists | Under 1 |

**A wrong guess:** the rays make the steps short (alpha is 0.002 to 0.02), so we expected `r` and `p` to be nearly proportional between rays. Each tells 0.2 to 0.9 bits about the other.

### Both changes on 32 processes
**One trial showed no gain, and could not have shown a loss of a few percent.** One build with both changes off and on took turns, on two simulated machines of an EPYC, with seed 41. All finished runs wrote the same bytes.
A star marks a round in which the host withheld 50 to 600 processor-seconds, and the second without the changes ran out of time. Seconds of solving:

| | Off | On |
|---|---|---|
| `grid`, 5 passes | 18.0\*, 32.8\*, 10.8 | 11.4, 14.2\*, 10.9 |
| `skew`, 8 passes | 7.04\*, 6.64 | 6.35, 6.61\*, 7.03 |
| `latency`, 40 passes | 7.95\*, 1.92 | 2.10, 1.93\*, 2.13 |
| `slow_disk.py`, 6 passes, even disks, alternation alone | 10.2\*, 10.1 | 10.0, 9.9\*, 10.0 |
| The same with one slow disk | 11.7\*, 11.4 | 11.9, 11.2\*, 11.8 |

The one calm run without them is the best on `grid` and on `latency`, though runs of one build differ by as much. The last twelve intervals of the main job's runs did not alternate.

### Placing the copies cannot level the disks
The machines' cells, over the mean, are 0.69 at the 5th percentile, 0.82 at the 10th, 1.00 at the 25th, 1.06 at the median and 1.10 at most. So a few light machines have all the room, and any pairing leaves two full ones together.
Only a holder for each tile could use that room. It would spare about 5% of the bytes, or 2.7 s, but copies, records and recoveries all know one ward for each machine. [The layout cannot do it either](lodging-heavy-lines.md#what-the-saves-would-like).

## What to do next
- For 60 s at the real size, a machine needs 2.3 GB/s of disk, or two disks, or the staggered halves. A holder for each tile, with the halo for `r` on the faces, would come close.
- Packing reads `r` and `p` twice. Taking them plane by plane with `m` would read each once, but that gains only while saves are hidden, and the large ones are not.
