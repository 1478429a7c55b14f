# The steps of a save

**Nothing here made a save faster.** It records where the time goes, and what was tried, so that the next attempt can start elsewhere.
The trace, its switches and the two disk programs are in commit 11c83460.

## The problem
Saving is half of the floor on `latency`, and a third on `grid`. Each millisecond of a save on `latency` costs 0.02 ms an iteration.

## One save on `latency`
32 processes on two simulated machines of a 32-core EPYC, stopping every 50 iterations. Medians over the saves of one run, in ms after the first snapshot; two other runs ended at 6.8 and 7.9.

| Step | Ends at | Takes | The disk alone |
|---|---|---|---|
| Packed, sent, received and checked | 0.75 | 0.75 | |
| Four copies written, from 0.23 on, in 12 calls | 4.83 | 4.1 | 2.8, for four calls of 2.8 MB |
| Synced | 5.19 | 0.35 | 0.3 |
| Reported, and the record ordered | 5.59 | 0.4 | |
| The record written and synced | 6.07 | 0.5 | 0.55, for a page in each of four files |
| Reported, and the workers released | 6.41 | 0.35 | |

So the disk needs 3.7 ms of the 6.4. The data, the manifest and the superblock already share one sync, and both syncs take what the disk needs.
Messages and wake-ups are 0.75 in all. **The largest gap is that the writes take 1.3 to 2 ms longer than the same bytes do in a small C program.**
`disk2.c` adds a save's traits to that program, and together they account for it. Milliseconds to write and sync 11.8 MB, the median of three runs:

| Plain | All cores spinning | 16 buffers a call | Fresh data | The superblock first | Odd offsets | A small write first | All of those | Small pages, alone |
|---|---|---|---|---|---|---|---|---|
| 2.9 | 4.0 | 3.7 | 3.8 | 3.7 | 3.2 | 3.9 | 4.6 | 6.1 |

Each costs nearly as much alone as all do together, and a save cannot avoid fresh data. So the floor is nearer 3.8 ms than 2.9, and removing one trait gains nothing, as we found below.
Removing all the others at once might gain 0.8 ms, and was not tried.

## What was tried
From the snapshot to the release, in ms, in two quiet rounds:

| As it is | 2 writers a copy | 4 | 8, of 400 KB a call | All in one call | The record by a direct, synced write | Held workers sleep |
|---|---|---|---|---|---|---|
| 5.8, 6.1 | 6.3, 6.9 | 7.0, 8.4 | 8.7, 8.1 | 9.0, 7.6 | 8.1, 7.0 | 9.6, 6.5 |

We had expected most from more writers. This disk takes one request at a time, and the C program also slows with each thread (3.1, 3.4, 3.6 and 3.9 ms for 1, 2, 4 and 8 a file).
The switch that gathers a least size can hang with several writers; that is the trial's own bug, and those runs are left out.

## The record cannot share the data's sync
If a superblock counted as the record, a save would lose its second round: 0.9 ms. But nothing orders the writes before a sync, so a crash can leave a superblock whose parts are torn.
A recovery that finds one could not tell a save that was never finished, from which it must go back, from an announced one that has rotted, from which it may not.
Ordering the superblock after the data takes the second sync again.

Beginning the next save while the record is written needs a third generation in each file. By arithmetic it gains about an eighth on `latency`, and costs half as much scratch again.

## Fewer bytes on `grid`
Bits a value if each is predicted from its neighbours, with one width for every eight residuals. Packing takes 57 today. These are estimates in NumPy, from 24 planes of `grid` after 100 iterations;
`latency` after 1,400 was within 0.6 of each.

| Predictor | `m` | `r` | `p` |
|---|---|---|---|
| The last value in the row | 55.4 | 57.8 | 56.2 |
| A line through the last two | 54.9 | 58.6 | 56.5 |
| A parabola | 55.3 | 59.4 | 57.2 |
| Lorenzo's, in a plane | 54.7 | 58.4 | 56.4 |
| Lorenzo's, in three dimensions | 54.7 | 59.1 | 56.8 |

The best for each would spare 2% of a save, and a width for each value at no cost only 7%. The vectors are rough at the scale of a cell, since rays cross single cells. Nothing was built.

## What is left: two saves under way
On `latency` 25 iterations take 4.3 ms and a save 6, and a snapshot must wait for the save before it. So the saves set the pace: 0.25 ms an iteration, where the solver alone takes 0.17.
Promise 3 asks only that a save end within 50 iterations of the one before. If the next could begin while the last one's record is being synced, the disk's 3.7 ms would be the bound, and the workers need never stand.
That is arithmetic. [A trial](two-saves-under-way.md) has since found no gain.
