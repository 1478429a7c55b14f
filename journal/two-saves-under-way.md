# Two saves under way

**Built, measured, and left out: it gained nothing.** Commit 590f4835 has it, with its Spin model, its part of the simulator, the switches below and `trace.py`.

## The problem
[The steps of a save](the-steps-of-a-save.md) reckoned that on `latency` the saves set the pace, since one takes 6 ms, 25 iterations take 4.3, and a snapshot waits for the save before it.

## The design
The gate may name its limit as the following save. Workers that are held there take that snapshot and send it while they wait, from a second stretch of their staging memory.
Each holder keeps the parcels in memory until it hears that the first is saved, so the files need no third generation. That holds only for saves that fill at most half of the partner's window, or the two would block each other.

## Measured
32 processes on two simulated machines of an EPYC. Whole runs differed fourfold on a host that withheld a sixth of the time, and told nothing.
So the variants took turns within one run, every 400 iterations, eleven times each, while the host withheld 2%. The unsafe ones only price a step. Microseconds an iteration:

| | Least | Lower quartile | Median |
|---|---|---|---|
| Stopping every 50 | 307 | 327 | 360 |
| Every 25, one at a time | 293 | 315 | 372 |
| **Two under way** | 307 | 325 | 359 |
| And the second is written as soon as the first is synced, as with a third generation | 287 | 315 | 359 |
| Two, and no record at all | 278 | 292 | 355 |
| Two, and the client is not told | 299 | 341 | 360 |
| Two, and **no data is written** | 282 | 295 | 321 |
| Two, with 8 writes for 14 | 288 | 328 | 378 |
| Two, with the superblock last | 304 | 331 | 371 |
| Two, with each lane on its worker's core | 283 | 302 | 333 |

On a quieter stretch, with lanes pinned, one at a time took 269, 284 and 294, and two 275, 282 and 296.

## Why
**The chain is not the limit. The cores are.** Without any data on the disk a save ends after 4.1 ms, not 6.7, and the job gains a tenth. Iterations beside a save are slow, so 25 of them take as long as the save, and the workers are hardly ever held.
On the quieter stretch:

| Iterations after the snapshot | 1 | 2 to 4 | 5 to 12 | 13 to 24 |
|---|---|---|---|---|
| What the save does meanwhile | Sends and receives | Writes | Writes | Syncs, reports, records |
| Microseconds each | 804 | 196 | 188 | 265 |
| After a save that stopped them | 374 | 214 | 182 | 179 |

So a hidden save takes about 2 ms from the workers: half to send, and half for the wake-ups of its last steps, each of which stops one worker and so all.
A profile of 2 processes on a busy Xeon found no one culprit for the second half. Of 3.9 ms of processor time in a save, the four writers had 1.5, the nodes' loops 1.1, the records 0.7 and the client 0.6.

## Can the record leave the chain?
It is 1.2 ms of 6.7, and at most a tenth of the job. A recovery could take the latest checkpoint that is whole within reach, and go back from it only if a holder lacks it.
But a copy that a cleaner has removed, or whose superblock has rotted, looks like one that was never written, and a torn one like one that has rotted. The record is what tells these apart. It stays.

## With quicker iterations
We expected two saves to pay once iterations were quick enough. A stand-in with the same bytes and iterations of 55 microseconds says no: the disk then binds, and stopping halves its work.
Medians in microseconds an iteration, on a quiet host, with the variants in turn as above:

| | The stand-in | `latency` |
|---|---|---|
| **Stopping every 50** | **161** | 279 |
| Every 25, one at a time | 219 | |
| Two under way | 213 | 282 |
| Two, as with a third generation | 223 | |
| Two, with lanes pinned | 214 | 273 |
| Pinned, and Reno for BBR | 229 | 286 |
| Pinned, and a receiver wakes once for a parcel | 225 | 278 |
| Pinned, and the node's other threads on one core | 200 | 283 |
| Pinned, and those threads under `SCHED_BATCH` | 208 | 278 |

None was kept. A stopped save takes 5.8 ms, of which the writes end at 4.3, the sync at 4.6 and the record at 5.5. What is left is fewer bytes, the record's 1.2 ms, and a core for the node's threads.
