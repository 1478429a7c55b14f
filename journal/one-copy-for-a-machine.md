# What copying and waiting cost, and one copy of a vector for each machine

Faces in place and one meeting were [built later](halos-beside-rounds.md), and so were [bricks and pairs](pairs-of-neighbours.md).

**Problem.** Two fifths of an iteration of `rays` and `skew` lie outside the kernels, and [one more copy of the slots had cost 11%](stealing-chunks.md#what-it-points-to).
So we set out to let a machine's workers share their data, and to meet once an iteration. We expected 20%.

**Outcome: 2 to 4%, and the premise was wrong.** Leaving out *all* copying of slots gains only 16% on `rays` and 14% on `skew`. The rest is waiting for the slowest worker, which is another in each run.

All times are from 32 processes on virtual machines with 32 cores of an AMD EPYC, as two simulated machines without checkpoints, unless they say otherwise. The hosts had other tenants, and answers were not checked in these runs.

## How we measured
Separate runs differ by 5 to 8%, which hides everything below. So variants took turns *within* a run, four iterations each, and a figure is the median over some 40 such turns of the variant's time over the plain one's.
That is good to about 2%. For a bound, `alpha` was multiplied by 1e-30, so that leaving work out does not make NaNs.
[patches/timeline-and-bounds.patch](patches/timeline-and-bounds.patch) applies to f3eed5a0, though its four-at-a-time switch is from before that commit. It has the switches, and a timeline such as this one, of `rays` before any change:

| Microseconds from the iteration's start | First worker | Mean | Last |
|---|--:|--:|--:|
| `p` has been packed, has crossed and has been packed again | 503 | 564 | 614 |
| It is in the slots | 663 | 913 | 1,282 |
| The kernel ends | 2,617 | 3,783 | **4,845** |
| The sums are packed; the last worker has also added up its machine's share | 2,750 | 3,963 | 5,318 |
| The first round ends | 5,522 | 5,525 | 5,536 |
| Owners have added their sums, and stored `r` | 5,674 | 5,816 | 5,990 |
| The second round ends | 6,080 | 6,087 | 6,092 |

## Bounds
Time with the work left out, in three runs. The first run of `rays` was too disturbed to count.

| Left out | `rays` | `skew` | `latency` |
|---|---|---|---|
| Taking the vector into the slots | 0.92, 0.96 | 0.99, 0.98, 0.96 | |
| Packing the sums | 0.94, 1.00 | 0.95, 0.99, 1.03 | |
| The owners' adding | 0.97, 0.95 | 0.96, 0.96, 0.96 | |
| The aggregators' adding | 1.00, 1.01 | 0.96, 0.99, 0.99 | |
| Clearing the slots | 1.04, 1.07 | 1.01, 1.03, 1.00 | |
| **All five** | **0.82, 0.84** | **0.84, 0.87, 0.90** | |
| Both copies of a face within a machine | | 1.00, 1.02, 0.98 | 0.94, 0.95, 0.94 |
| Waiting for the halo before the round; it is sent during the round | | 1.02, 1.03, 1.00 | 0.95, 0.94, 0.93 |
| The last two | | | 0.86, 0.88, 0.86 |

## What was kept
No bit changes. Each row is by itself, within a run.

| | `rays` | `skew` |
|---|---|---|
| **Doubles are multiplied four at a time** (`kernel::Terms`). GCC left those loops scalar | 0.97, 0.98, 0.98 | 1.00, 0.98, 0.98 |
| **Adding asks for the next message** and its list (`Moves::prefetch_after`). [An earlier try](what-checkpoints-cost.md#where-skew-goes) found nothing, so this is doubtful | 0.97, 0.99, 0.99 | 1.15, 0.97, 0.99 |
| **A fetch ends on a board** (`scatter/board.h`), on one machine | 0.97, 0.96, 0.96 | 0.99, 0.97, 0.98 |
| The same on two machines, where it is now off | 0.96, 1.01, 1.00 | 1.01, 0.99, 1.00 |

On a board each root is written once, and a reader gathers its slots in their own order. The fetch then ends after 345 us and not 564. But taking is no faster, at 5 ns a slot, where a model had 3.
We blamed narrow stores and small pages. Stores of 32 bytes, prefetching the slots and a board on huge pages each gained nothing.

In separate runs on two machines, `rays` took 1.04 times as long with a board (13 pairs, 0.84 to 1.19; a disturbed one is left out), and `skew` 1.00 (30 pairs). On one machine `rays` took 0.97 (6 pairs).
We do not know why the two methods disagree, so **only a job on one machine has boards**; with low thresholds every job has.

On matrices that it was not tuned for, at 8 processes of a busy Xeon, the samples spent in moving fell by 29% for NAS CG A, and rose by 17% for a power-law graph, whose elements have few readers. So a board needs four readers for an element, and not two.

## Built, and lost
**Slots as work in the layout of `skew`** ([patch](patches/slots-as-work.patch)). The tile under the busiest station has 73,000 slots, where the mean is 20,000. We charged each slot to one of its nonzeros, and fitted the layout again, twice.
With a slot as 4 nonzeros the fullest tile fell from 1.25-1.40 of the mean to 1.06-1.13, on four seeds. **The iteration took 1.04 times as long** (quartiles 0.98-1.08; 24 pairs on three seeds), and 1.06 and 1.08 with a slot as 2 and as 7.
Measured over eight runs, the busiest tile had worked 1.18 to 1.27 times the mean, and afterwards 1.13 to 1.21. So the count overstates the imbalance, and the new cuts made up to a fifth more slots.

| Also no gain | Medians of three runs: `rays`, then `skew` |
|---|---|
| Prefetching the next block's nonzeros during a block's second product, 12, 32 or 64 KB ahead | `skew` 1.00, 1.03, 1.10 |
| Prefetching 6 KB ahead; during the pass across; the sums, during the pass along | `rays` 0.99, 1.02, 1.00 |
| Reading messages that have come, while waiting for the rest | 1.03, 1.04 |
| Packing with ordinary stores; prefetching what is packed | 1.06; 1.01 |
| Polling a twelfth as often after 20 us, and yielding a sixteenth as often | 0.99, 1.02; `latency` 1.00 |
| Sending far faces first; claiming the next faces' cache lines during the round | `latency` 1.00, 1.00 |

## A model of `rays`
A program with threads did only the fetch, the kernel and the reduce, on one machine, and a second tried other loops. Milliseconds in the quietest of three runs of each:

| | Iteration | | Mean kernel |
|---|--:|---|--:|
| With messages | 4.58 | Scalar | 2.63 |
| With a board | 4.33 | Four at a time | 2.53 |
| Filling slots just before their first use | 4.50 | And slots in bricks of 2 x 2 x 2 | 2.43 |
| Using dead slots again, which leaves 58% of them | 4.62 | Rows padded to 4; four rows abreast | 2.51; 2.50 |
| The vector and the sums side by side | 4.43 | A format for pairs of neighbours | 2.37 |
| **Owners read the sums in place** | **5.53** | Slots in the first cache; the matrix; both | 2.12; 1.98; 1.35 |
| The kernel alone; only streaming the matrix | 3.48; 2.06 | Only streaming the matrix | 1.99 |

Reading in place loses because an owner wants an element or two of each cache line. No loop can gain over a quarter of the kernel, and the best, which needs a new stored format, gains a tenth.

## Not built, because of their bounds
- **Faces read in place** would save one of two copies, and both are 6% of `latency` without saves.
- **One meeting an iteration** gains 6% there *before* its price: `r` computed on ghosts, which is a fifth more cells, and a halo with corners that is two deep. [The design](stealing-chunks.md#not-built-one-meeting-an-iteration) would widen every shape's halo.
  At 2,000 machines it gains nothing: `bench/whole_job` replays 5.21 ms with the halo awaited before the round or after it (6.69 at 10 Gb/s, and 4.32 on InfiniBand). The halo already travels beside the sums' two hops.
- **More of the halo leaving early.** With *all* of it early, those replays take 5.02, 6.29 and 4.25 ms. It stays at [71%](faces-that-leave-early.md), where 75% was asked for; those four points would be worth about 0.5%.
  The whole gain needs a tile's last plane to be swept first, which changes the order of its reductions.
- **Idle workers add up for the slowest.** All of the owners' adding is 4%.

## Threads
Median iteration in milliseconds, from two runs of 40. The first was disturbed. The column for `latency` is doubtful: that build gave most workers a wrong copy of `t`, which 58febb44 mended. All other times for `latency` here are from before that bug.

| | `rays` | `skew` | `latency` |
|---|---|---|---|
| 32 processes | 4.6, 5.4 | 3.3, 2.8 | 0.25, 0.20 |
| 2 x 16 threads | 28, 42 | 15, 15 | 2.4, 1.2 |
| The same with `--tiles 32` | 10, 10 | 6.5, 7.3 | 1.7, 0.60 |
| 16 x 2 threads, with 32 tiles | 11, 5.7 | 7.3, 3.5 | 1.5, 0.23 |

There are two causes. A product keeps a tile on one thread, since that fixes the order of its sums, and by default a process has one tile: that is the second row over the third. And one thread does all of a process's packing, adding, halos and rounds.
A sixth of the work on one thread of 16 is more than enough to explain the third row; we did not profile it. So processes are the way to use a machine, and the manual now says so.
`--threads` stays, since it is the only way to use more cores without changing the tiles, and so the bits.

## What to do next
The slowest worker's kernel takes 1.3 times the mean, and even plain streaming has that spread. Only [stealing](stealing-chunks.md) can use that time, and it failed on the price of separate sums.
Before any more of this, time `rays` on a host whose cores are its own: if the spread goes, the waiting was never Tessel's. What else is left is fewer bytes: fewer slots, and the format for pairs.
[patches/slots-in-bricks.patch](patches/slots-in-bricks.patch) runs, but was not timed; the model promises 2 to 3%, and it changes bits. At 2,000 machines, a last plane that leaves early is worth up to 4%.
