# Making a save cheap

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
On `latency` it chose an interval near 28, and in three alternating runs of 3,000 iterations an interval of 30 (1.57, 1.20, 1.68 s) never beat stopping every 50 (1.57, 1.10, 1.65 s), with two thirds more writes.
On `grid` the two were within the noise. The answer depends on the machine, so `Pacer` times both ways while the job runs, and retries the loser ever more seldom.
It gave 1.36, 1.13 and 1.52 s; without checkpoints, 0.88, 0.71 and 0.88 s. The schedule cannot change a result.

## Recovery
`bench/recovery.py` on `grid`, 32 processes, the same quiet machine, one run each, from the fault to computing again with every tile on two machines:

| Killed worker | Killed machine | Killed coordinator | Frozen machine |
|---|---|---|---|
| 0.47 s | 0.41 s | 0.46 s | 5.33 s, of which 5 are the timeout |

At 8dca4b7 on a quiet Xeon, three runs each: a killed worker 0.57 s (0.57-0.58), a killed machine 0.60 s (0.58-0.60), a frozen worker
5.5 s (5.3-5.6), and a machine cut off in its network namespace 5.3 s (5.3-7.3).

## Not done
The state of `grid` is three vectors, and none can be recomputed to the same bits, so nothing was found to leave out. Taking the copy inside a sweep that already has the data would save half of the
staging's traffic, but staging is only 20 ms of a save.
