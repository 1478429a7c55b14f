# Making a save cheap

[fewer-bytes-a-save.md](fewer-bytes-a-save.md) overturns "Not done" below: a third of a save could be left out after all.
[what-checkpoints-cost.md](what-checkpoints-cost.md) overturns the gathering of 3 MB.

## The problem
The job may not run more than 50 iterations past a save. On `latency`, 50 iterations take about 13 ms and a save is 6 MB twice over, so its latency is all that counts.
On `grid` they take about 730 ms, a save is 400 MB twice over, and the solver already uses all the memory bandwidth. Both with 32 processes on two simulated machines.

## Who writes, and how
Measured first, on the development machine while it was nearly idle: the median time until 12 MB, or 805 MB, was written over allocated blocks and synced.

| Writers, files, kind of write | 12 MB | 805 MB |
|---|---|---|
| 64, a file each, buffered | 6.7 ms | 226 ms |
| 64, a file each, direct (as the rival does) | 6.7 | 282 |
| 64, a file each, direct from huge pages | 4.8 | 217 |
| 64, two files, buffered | 5.9 | 316 |
| 64, two files, direct from huge pages | 4.2 | 185 |
| 8, two files, direct from huge pages | **2.9** | **192** |

Huge pages were the surprise. The disk takes at most 254 segments a request, which with small pages is one megabyte. So workers do not write. They copy their state into
memory that they share with their node, made huge with `MADV_COLLAPSE`; the node gathers it into a few large direct writes to one file a share, and syncs once.

## Where the time goes
On a quiet 32-core EPYC, in ms after the snapshot began:

| | All staged | Copies synced | Record synced | Workers released |
|---|---|---|---|---|
| `latency`, workers stopped | 0.3 | 4.9 | 5.6 | 6.2 |
| `grid`, workers stopped | 17 | 214 | 219 | 220 |
| `grid`, workers running | 20 | 406 | 410 | 411 |

The record's sync and its messages are a fifth of a small save and nothing of a large one. A large save takes twice as long beside running workers, and slows them:
hiding it is not free.

## What was tried
The switches are in commit c792af1, which is merged but changes nothing in the tree. Whole runs on that machine varied by 10% on `grid` and by 40% on `latency`, which hid every difference
in my first attempt. So for `grid` three variants took turns from save to save within one run, with a save every 25 iterations. Milliseconds an iteration; without checkpoints, 14.2 and 16.1 in two short runs:

| Threads a stream | Copy, then hash | One pass, past the caches | And lent to the socket |
|---|---|---|---|
| 4 | 18.18 | 17.75 | 18.03 |
| 16 | 17.13 | 17.04 | **16.42** |
| 16, pinned one to a core | 17.71 | 17.66 | 17.09 |
| 16, pinned, `SCHED_IDLE` | 17.20 | 16.74 | 16.18 |

Only figures in one row are strictly comparable. One pass gains 1.5% on average and `vmsplice` 2%; both were kept, with 16 threads. Pinning showed nothing. `SCHED_IDLE` may have,
but such a thread starves on a busy machine, and the job waits for it.

On `latency`, gathering 3 MB a write instead of 640 KB cut a save from 8.6 to 6.7 ms (single runs), and small pages raised it to 11.4. Letting held workers spin instead of sleep gained nothing.

## Hide the save, or stop for it?
My first rule came from a formula: start a save that lasts L iterations L before the limit. It assumed that a save does not slow the iterations beside it, which was wrong.
On `latency`, before lanes, it chose an interval near 28, and in three alternating runs of 3,000 iterations an interval of 30 (1.57, 1.20, 1.68 s) never beat stopping every 50 (1.57, 1.10, 1.65 s), with two thirds more writes.
On `grid` the two were within the noise. The answer depends on the machine, so `Pacer` times both ways while the job runs, and retries the loser ever more seldom.
It gave 1.36, 1.13 and 1.52 s; without checkpoints, 0.88, 0.71 and 0.88 s. The schedule cannot change a result.

## Lanes: interrupt everyone at once
All figures from here on are from 32-core EPYC virtual machines, a different one for each table, whose hosts had other tenants. Times are medians over the saves of one run.

Hiding a save on `latency` had gained nothing, and a trace of every step showed why. The save was over after 7.7 ms, yet 25 iterations of 0.22 ms took 11. Sending and receiving
3 MB each way was some 3 ms of work for a few threads, each of which took a core from a worker, and workers move in step: **whatever interrupts one stops all, so work at different times adds up, and work at the same time does not.**
Smaller writes alone made it worse, because the disk then got 64 requests and a receiver waited for it.

So the network and the disk now have different grains (4ff57b4). Each worker wakes a thread of its own, which sends its parcel at once, to a receiver of its own; all 32 are done within a millisecond. Only the disk's queue gathers.

| `latency`, ms for 50 iterations | Stopping for each save | Hiding it | Of which the workers lose to the network |
|---|---|---|---|
| Before | 20.0 | 21.9 | about 3, twice |
| With lanes | 18.1 to 22.0 | 15.7 to 16.5 | about 0.9, twice |

`Pacer` was rewritten with it. Its trials now last three saves, it ignores the slowest third of its timings, and it tries again soon after a change of mind: one slow spell had kept it on the loser for most of a run.

## Packing: fewer bytes
With that, the disk sets the pace on both shapes. It takes 4.7 GB/s while the workers are stopped and about 2 while they run, and on `grid` the time for 25 iterations was simply the time of the save.
Of the bits of `m`, `r` and `p` on `latency`, only the exponents are predictable:

| Bits a value | `m` | `r` | `p` |
|---|---|---|---|
| XOR with the neighbour, blocks of 8 | 59 | 63 | 60 |
| From the least of a block of 64 | 56 | 57 | 56 |
| XOR with the last pass, blocks of 8, early and late in the run | 54, 45 | 64, 58 | 62, 56 |

The last needs the old checkpoint to read the new, so it was left. Leaving out 12% of each write, as a pretence, gained 3 to 4% on `grid`, so `checkpoint/packing.h` was written: 57 bits a value, inside the pass that already
copies and hashes. No library was tried; it had to keep up with memory, and takes 1.6 ns a value on a busy Xeon. On `grid`, 25 iterations took 395 ms against 414, and 358 against 376, and staging fell from 14 ms to 7.
On `latency` a save fell from 6.3-6.6 ms to 5.2-5.5, which shows only where the disk is the limit.

## What gained nothing
Microseconds an iteration on `latency`, nine runs of each in turn, median and range. Without checkpoints: 213 (192-261).

| The design of 978424f | Gathering 3 MB, not 1 | Lanes not pinned to their workers' cores | No short scheduler turns for the node | Control threads on one core | Ordinary stores | Held workers sleep | No packing |
|---|---|---|---|---|---|---|---|
| 395 (352-587) | 361 (327-640) | 372 (335-613) | 389 (352-611) | 389 (341-722) | 378 (331-482) | 364 (337-494) | 389 (357-460) |

The host's noise is larger than any of these. Gathering was kept. I was sure that pinning the lanes was the point of them, but the scheduler spreads them as well by itself; pinning and short turns were removed in eba823a.
Held workers still yield for 50 ms before they sleep: where every save stops them, waking took 1.0 ms and now takes 0.1.

## A busy host
Once, `latency` with checkpoints ran 20 times slower than usual. Another such spell came during these runs. The saves were not the cause: they rose from 7 ms to 11 while 25 iterations rose from 8 ms to 41, and a run *without*
checkpoints was slowed about eightfold too. The likely cause was workers that fell asleep in their waits and lost their virtual processors; `transport/patience.h` now sleeps late. The rival was not timed inside that spell.
In a milder one since, its worst run took 7.3 s for a usual 3.8, and ours, next in turn, 3.9 for 2.9. A slow disk was not compared; both write the same arrays, and we write 11% less.

## Where it stands
`versus.py latency --checkpoints`, four pairs, answers checked: **0.73** (0.54-0.79) of the rival's time. On the quietest host, where the rival's saves were cheapest, shorter runs gave 0.85 to 0.95, and solving alone was level.
`grid`, one pair of 800 iterations: 0.81. `--profile` and the job's `summary.json` now give the median iteration and the mean of the slowest 1%. One run each, on two simulated machines:

| ms | `grid` | `rays` | `skew` | `latency` |
|---|---|---|---|---|
| Iterations | 600 | 400 | 600 | 8,000 |
| Median, and slowest 1%, without checkpoints | 13.1, 50 | 6.3, 14 | 3.3, 11 | 0.14, 1.4 |
| With checkpoints | 13.8, 142 | 6.0, 20 | 3.4, 32 | 0.15, 6.5 |
| Solving with checkpoints over without | 1.14 (other runs up to 1.30) | 0.98 | 1.11 | 1.73 |

The slowest iterations are those that wait for a save, and those with a histogram. **The aim of 1.2 on `grid` is met only on some runs**; 1.25 is usual. Stopping and hiding cost the same there, since hiding doubles the saves, so only fewer bytes would help.

## Recovery
`bench/recovery.py` on `grid`, 32 processes, the same quiet machine, one run each, from the fault to computing again with every tile on two machines:

| Killed worker | Killed machine | Killed coordinator | Frozen machine |
|---|---|---|---|
| 0.47 s | 0.41 s | 0.46 s | 5.33 s, of which 5 are the timeout |

At 8dca4b7 on a quiet Xeon, three runs each: a killed worker 0.57 s (0.57-0.58), a killed machine 0.60 s (0.58-0.60), a frozen worker
5.5 s (5.3-5.6), and a machine cut off in its network namespace 5.3 s (5.3-7.3). With packing, two runs each on an EPYC: a killed worker 0.43 s, a killed machine 0.42 s.

## Not done
The state of `grid` is three vectors, and none can be recomputed to the same bits, so nothing was found to leave out. Taking the copy inside a sweep that already has the data would save half of the
staging's traffic, but staging is only 10 ms of a save.

Where a save lasts longer than 25 iterations, the disk idles for a quarter of it, while the record is written. Beginning the next save meanwhile might gain a sixth on `latency`, by arithmetic and not by trial.
It needs a third generation in each file and a second staging memory, and would gain nothing on `grid`.
