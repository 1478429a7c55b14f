# Saving between iterations

**Problem.** A checkpoint was named by its iteration, and that count may not depend on timing, since files and changes of tunables are placed by it. But how much of an `each` is unsaved does depend on timing.
So [a member could lose all its trips](bugs/each_loses_more_than_fifty_trips.md), and [a loop of slow calls](bugs/save_period_misses_a_slow_extern.md) was never saved.

Only the last of these was built. The others were dropped on reading the code, so they have no numbers.

| Option | Verdict |
|---|---|
| Count every trip of every member | With 8,000 workers, 50 trips are a 160th of one step of each |
| Let the count itself depend on timing | The protocol would not change. But a lost epoch's writes could not be ordered among the replay's, and a coordinator could not place a change |
| Reserve enough iterations for any timing, and skip the unused ones at the loop's end | A write in mid-loop needs a bound on that number, which depends on members that have not run |
| Let only the member whose turn it is end iterations | One long member without an `iterate` would hold up all the others |
| **A point is an iteration and a count of interim saves after it** | Chosen. All that was placed by iterations still is |

## How it works
- **Workers decide.** They all come to the same point, so they stage a snapshot there unasked, and it replaces the save that the coordinator had named. We had planned a request to the coordinator, and a round to hold the workers. Neither was needed.
- **The period** is the coordinator's. If a hastened save has waited an eighth of a period, or a second in a stop, it says that the save is overdue, and rank 0 tells the other workers.
- **No format changed.** A point is stored in the word that held the iteration. An interim one sets the top bit. Only the pieces of a running `each` differ, and only the build that wrote those reads them.
- **The bound on members** is [50 that are running or unsaved](bugs/more_than_fifty_finished_members_in_all.md), or one for each process.
- **A client remembers the interim saves that it has announced,** once a period and at a stop. At first it remembered only iterations, and [that was a bug](bugs/old_disks_undo_saves_within_an_iteration.md). A stop gives no ceiling if the archive has only such an earlier save.

[The README of `members`](../src/runtime/members/README.md#saves) has the rules for members.

## What went wrong on the way
- The first version copied a member's whole state every 25 trips, which is quadratic for one that fills a history. Copies now share their unchanged pieces.
- The dealer always let the next member in turn pass its limit. In a loop of groups, every member comes to be that one.
- A node posted a gate's limit before its save. A worker that saw only the first would have passed the next save. We found this by reading; the simulator has no shared memory.

## Checked
- 204 random programs with members (long, in teams, nested, very many, and in rounds) each lost a worker or a machine, on 2 to 4 processes. An `extern` noted every trip. A member repeated at most 50 trips,
  and at most 48 members finished twice, besides one for each process. Files, lines and the count of iterations were those of an undisturbed run.
- With the stricter bound, the promise check ran `aimed.py members` and `teams` on 100 seeds each: 946 faults and 790 recoveries. By the programs' own trace, a member lost at most 50 trips, and an epoch at most 50 finished members.
- Once interim saves published files, it ran them on 183 and 152 fresh seeds, from 1,230,000 on. 330 runs had faults: 1,631 in all, with 1,438 recoveries. Both bounds held again, and there was no finding.
- 8,000 simulated schedules with interim saves broke no promise.

## Cost
Four processes on two simulated machines, on four cores of a host with a load of 30 to 55, whose syncs take about a millisecond. Seconds from `started` to `finished`; the two builds ran in turn.

| Job | Runs | 0.2.0 | Now |
|---|--:|---|---|
| The main job's `latency` shape, 2,000 iterations | 12 | 1.5 (1.3-3.6) | 1.8 (1.3-3.7) |
| `waveform_inversion.tsl`, 200 x 100, 4 shots of 600 steps | 4 | 1.2 (1.1-2.1) | 1.2 (1.1-1.4) |
| `travel_times.tsl`, 64 sources, 64² | 4 | 2.2 (1.9-2.3) | 2.1 (1.8-2.4) |
| 8 members, each with an `iterate` of 1,000 steps on 500² | 4 | 0.39 | 0.78 |
| 100,000 members that add to a number | 2 | 0.04 | 5.5 |

The first three make as many announced saves as before. The main job's medians differ by less than its noise, and its best runs agree (1.29 and 1.28 s).
A member's `iterate` now costs what a job's does. Tiny members get through about 25 for each save, so on a slower disk that row would be worse in proportion.

The stricter bound was measured in the same way. The host was crowded, with a load of 110 to 135, so only large differences mean anything.

| Job | Runs | 0.2.0 | Now |
|---|--:|---|---|
| `waveform_inversion.tsl`, 260 x 120, 8 shots of 800 steps | 6 | 8.3 (7.4-9.1) | 8.4 (8.0-9.9) |
| `travel_times.tsl`, 64 sources, 64² | 6 | 6.5 (5.4-7.3) | 6.4 (4.3-7.1) |
| 8 members, each with an `iterate` of 1,000 steps on 500² | 3 | 0.85 | 1.6 |
| 40 members, each with 40 inner ones that sleep for 2 ms | 3 | 0.96 | 1.5 |
| 1,280 members that sleep for 0.1 s, on 64 processes | 3 | 2.2 | 2.9 |
| 100,000 members that add to a number | 3 | 0.19 | 29 |
| A plain loop of 3,000 stencil steps on 200², in an `iterate` of 10 | 3 | 1.8 | 1.6 |
