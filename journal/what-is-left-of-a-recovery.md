# What is left of a recovery

**Problem.** With [operators kept](kept-operators.md), a recovery of `rays` with 109 million nonzeros took 1.95 s, where the aim was 1.34. Its phases showed four things.

| Seen | Change |
|---|---|
| The first save waited for the optional parts of copies that no worker would read | The manifest lists them at once, and one thread fetches them after that save |
| A newcomer wrote its own share past the page cache, and its workers read it back from the disk | Those parts go through the cache, and reach the disk while the workers load |
| Every recovery saved after 1, 2 and 4 iterations, even when Young's interval was known | From the third failure that is skipped, unless the failed epoch made fewer than four saves |
| A coordinator's successor forgot the failures, and took the job's age for the time between them | The heirs' heartbeats carry their times |

## Parts that are owed
A part that is listed and not written is only a damaged optional part, so the protocol does not change. Three things had to hold.
- **Its place may be given away,** if the operator changes. The planner is locked during each write, which is skipped unless the last manifest still lists it there.
- **The source's name and superblock go** with the next saves. So the sources are opened before the first.
- **The epoch may end first.** The node keeps the backlog, and the epoch that adopts the file goes on with it: before its workers load, if the share is now their own.

## Figures
`bench/failures/table.py --age 50 --gap 30`, on four simulated machines of a quiet EPYC with one disk, beside a smaller job of the same kind. Seconds; each row is the mean of three faults in one run.

| Killed | Build | Detect and elect | Copy | Restore | Repeat | Total | Iterations repeated |
|---|---|--:|--:|--:|--:|--:|--:|
| A worker | Before | 0.03 | 0.04 | 0.32 | 1.39 | 1.78 | 12.7 |
| | After | 0.04 | 0.04 | 0.30 | 0.86 | 1.24 | 5.0 |
| A machine | Before | 0.04 | 0.38 | 0.28 | 0.21 | 0.91 | 0.3 |
| | After | 0.02 | 0.19 | 0.22 | 0.35 | 0.79 | 1.7 |
| The coordinator | Before | 0.08 | 0.52 | 0.33 | 0.64 | 1.58 | 5.0 |
| | After | 0.11 | 0.23 | 0.30 | 0.32 | 0.96 | 1.3 |

The mean of nine fell from 1.42 s to 1.00. **The old build already took less here than its 1.95 s,** so the host has a part in meeting the aim.
The first two changes halved *copy*, and were not timed apart. The last shows in the coordinator's repeats. The worker's row is luck: the first fault strikes anywhere in an interval of 49 iterations.

With 26 million nonzeros and a worker killed every 10, 4 and 2 s, the aims were 95%, 85% and 70% of the calm speed.

| | Speed kept | The calm iterations a second before each |
|---|---|---|
| Before, beside the larger job | 87%, 70%, 80% | 33, 45, 32 |
| After, likewise | 101%, 91%, 99% | 42, 39, 37 |
| After, alone, for 40 s each | 98%, 108%, 97% | 45, 48, 59 |

The calm speed drifts by more than the kills cost, so these show only that the cost is small. The events tell more. A kill took 0.11 s until `resumed`, and saves came every 9, 6 and 5 iterations of 25 ms.
So a kill costs about 0.2 s, or 2%, 5% and 10%, besides what the added saves cost.

## What was not built
- **Keeping survivors alive.** They would spare only their loading, 0.3 s, and would then wait for the one worker that must load anyway. So the gain is near 0 on separate machines, for a runtime that must unwind from any step.
- **Replaying only the lost tiles.** The lost worker would repeat as many iterations, while the others wait. It spares processor time, and no wall time.
- **Saving more often before any failure.** A first failure repeats 25 iterations on average, or 2 s here, so it still misses the aim. Saves every 10 would spare 1.6 s of that, once, and would write five times as much in every healthy job.

## Spares that are too small
A spare's heartbeat tells its free scratch and its memory limit, and the coordinator compares those with the most that a holder has needed. One that is short is named, and counts as a suspect, so it is tried last.
It is not left out, because the figure may be too high for the share that it would get. Memory that other programs hold is not counted, since that comes and goes.
