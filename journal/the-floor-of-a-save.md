# What a save still costs, and why

**The targets** were a save of `latency` in 4 ms, 250 MB a machine at the real size, and a slow disk that costs under 5%. **None is met,** and the second cannot be met.
This entry has the trace, each change by itself, and the guesses that were wrong. `patches/trace-of-a-save.patch` has the trace and its switches.

Times are from 32 processes as two simulated machines, on 32 hardware threads of a Zen 3 virtual machine, with seed 7. Answers were not checked in these runs. The host was shared, and runs of one build differ by a tenth or more.
So a figure is the median over the saves or passes of a run, and variants took turns three times.

## Has `latency` become slower since 0.3.0?
Not by an amount that can be measured. Whole runs, six of each in turn, in seconds:

| | Each run | Median |
|---|---|---|
| 0.3.0 | 3.57, 3.37, 2.78, 2.84, 2.70, 5.75 | 3.10 |
| With seals and probes | 3.44, 3.25, 2.46, 2.95, 3.50, 4.10 | 3.35 |
| And with every save checked (84a9af7e) | 3.98, 2.84, 3.09, 2.85, 3.79, 2.99 | 3.04 |

The 2.94 and 2.46 that [raised the question](the-main-job-after-0.3.0.md) both lie within one build's range. The trace agrees: the check and the last parcel together take under 0.1 ms of a save.
Each build's cache was warm, so a first check of the laws is not in these figures.

## One save of `latency`
Milliseconds after the first worker begins, when the workers stop for it. It writes 9.9 MB. The two columns are from different hosts.

| Step | Ended at, before | After |
|---|--:|--:|
| The snapshot is described, and the relation found | 0.19 to 0.31 | 0.06 to 0.11 |
| Packed | 0.28 to 0.62 | 0.17 to 0.35 |
| The first write begins | 0.42 | 0.32 |
| The last one ends | 3.60 | 3.58 |
| Synced | 4.00 | 4.02 |
| The record is synced | 5.04 | 5.11 |
| The workers go on | 5.44 | 5.50 |

**So the chain is no shorter,** but for the later change to the keeper and the commit, below. It is two syncs, ten wake-ups and three rounds of writes, and the disk's 3.2 ms do not begin sooner for one early parcel. With no data at all it still takes 2.4 to 3.7 ms.

The chain is seldom what the job pays, though. Microseconds an iteration, saving every 25, in three turns:

| No saves | Empty saves | Saves without their large writes | Whole saves | As the pacer chooses |
|---|---|---|---|---|
| 185, 186, 171 | 265, 254, 263 | 298, 264, 261 | 319, 300, 270 | 306, 286, 279 |

**An empty save costs 2 ms, and a whole one 2.9.** Every core has a spinning worker, so each wake-up of a node's thread stops the whole job. In microseconds of processor time a save:
each node's loop 300, its record 190, each of four writers 120, and the keeper and the command 440.

| Change | By itself |
|---|---|
| A relation is used again, rescaled if an update is put off | 1.2 of 32 tiles fit one in a save, for all of them; the first two rows above |
| A piece of up to 256 kB is staged with ordinary stores | 354, 337 and 307 us an iteration, for 371, 361 and 333, when stopping every 50; no gain when saves are hidden, and none on `skew`'s larger pieces |
| The keeper syncs its memory once for the saves of 0.1 s, and a node keeps its commit's files open | From the data's sync to the gate, when stopping: 1.00, 1.02, 1.07, 1.19, 1.30 and 1.48 ms, for 1.30, 1.34, 1.58, 1.60, 1.66 and 1.98. That build misread an input, and most of those runs computed NaNs, so its whole runs say nothing. Leaving the keeper's news out altogether, as a bound, had given 338, 323 and 328 us for 342, 338 and 391 |
| The pacer takes its medians once | None that shows. We had blamed it for the 0.25 ms before the gate opens, but that is the message to the keeper and the wake-ups |
| Held workers sleep, and do not yield (lost) | Staging ends 0.25 ms sooner, and the gate opens no sooner |
| Never being wary (lost) | Level |

**Letting the workers go before the record** would spare 0.8 to 1.1 ms when they stop, and nothing that showed when they do not. After a power cut of all machines in that moment the job would lose over 50 iterations,
unless a recovery looked for a whole checkpoint beyond the record, and verified it. That was not built.

## The bytes
A full save of the main job is `r`, `p` and `m`. Bits a cell, in pass 12 of `latency`, and for `m` with the faces and rays of a real tile:

| | Before | Now | An ideal coder, by the entropy of exponents and widths |
|---|--:|--:|--:|
| `r` | 57.26 | 56.75 | 55.6 |
| `p` | 57.25 | 56.34 | 55.3 |
| `m`: faces, rays and the rest | 18 to 21 | the same | 7.1, with the product's term and ghosts; 15 without |

Three bits now name an exponent within a window that follows the block's mean. So a usual save takes 33.8 bytes a cell for both copies, for 34.1. Packing is no quicker: 2.3 ns a word either way, on a busy Xeon.

**Must a save hold all three?** Yes. One equation ties them, and it is used. `p` is `r` plus a multiple of the last `p`, which is gone, and both have 52 bits of rounding noise that a recovery must repeat.
Their trailing zeros are worth 0.5 and 0.3 bits, and are counted above. So the floor is 118 bits, or **295 MB**, where 250 needs 100. Only a replay from an earlier state takes fewer, and that is lost work.

| Idea | Bits | Why it was not built |
|---|--:|---|
| The product's term for the cells that rays cross | 4.5 | Restoring, and exporting, would need the operator |
| `r` on the faces, from `m` and its ghosts | 2.5 | A halo in each snapshot and each restore |
| A fixed width for the differences, with exceptions | 0.7 | A second way to pack them, beside the one that sparse fields need |
| The faces after the rest, in a stream of their own | 0.6 | Two layouts of one piece to read for ever |
| Pairing full machines with light ones | 3% | The fullest has 1.08 times the mean, and three quarters have over 0.99 |
| Saving half of each machine's tiles 16 iterations after the other | A quarter of the disk's time | It needs a log of halos, and a replay of some tiles alone |

The model had counted a job's first three saves, of which the first has no predictions. A usual one is **365 MB on the fullest machine, and takes 185 ms,** where the model said 208. That is a correction and no gain.
At the floor it would be 160 ms, so **a disk of 2 GB/s cannot give the 138 ms that a command of 60 s needs.** That takes 2.7 GB/s, or two disks.

On `grid` the disk writes 568 MB in 140 to 165 ms while the workers stand, and in 290 beside them. So it sets the pace either way, and the 12 to 22 ms of packing do not matter.

## The nodes' noise
A node's look at its gauges takes 0.6 to 1.0 ms with 32 workers. All nodes now look at the whole second of their clocks. Their ticks still come at their own times: 0.10 ms in the median, and up to 0.5 on a busy host.
The model had been said to lose 1.3 ms an iteration to this noise. It loses 0.06, and now 0.02, since most machines have slack while they wait for the busiest link.

## Slow disks
Not worked on, and not timed again: [the last figures](sick-machines.md) were 88 to 90% for a slow, stalling or hung disk, and a disk of half the speed cost 6 s.
A third machine for a late copy is still not built, for [the same reasons](disks-off-the-critical-path.md#a-disk-of-half-the-speed).

## What to do next
- Give the node's threads a core. With 31 workers on 32 the 2 ms of an empty save should vanish, but the tiles fix the bits, so it must be the user's choice or the default's.
- Count wake-ups, not bytes, for small saves: the writer could report without the loop, and one thread could write both copies.
- Align the ticks too, once a real cluster shows that they matter.
