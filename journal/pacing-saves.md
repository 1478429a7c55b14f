# When to save

**Problem.** The main job made 34 saves in 1,000 iterations, where promise 3 asks for 20. The pacer timed two ways, stopping and hiding, in trials; the two were nearly equal, so noise chose.
And every epoch first saved after 25 iterations, so a job that failed every 15 never saved, and was told that it lacked memory.

## The policy
A save that begins L iterations before the limit costs `max(work, length - L x iteration)`, and comes every 50 - L. The pacer takes the L with the least cost for each iteration, and tries the same sum for saves that are spread over a pass.
Its length is measured, and its work is the snapshot's time and twice the node's processor time for each core.
The factor comes from a prototype of `grid`, in which a hidden save cost about 80 ms for 38 ms of copying.

A short interval needs a near limit, because the next save cannot be named before the last limit. So the gate now carries its limit (`tests/model/gates.pml`).

## What it does
Saves in 1,000 iterations of the main job, on 2 processes of a busy host, one run each:

| | 3fed95f2 | Now | Once it has settled |
|---|---|---|---|
| `grid` | 25 | 23 | Every 50 |
| `latency` | 29 | 26 | Every 40, since its saves mostly wait for the disk |

The job that failed every 15 iterations saved 0 of about 150, and now saves nearly all.
**The gain in time was not measured,** for want of a quiet machine, and so the factor of 2 is untested. To test it, time `grid` on 32 cores with the interval forced to 50, 40, 34 and 25, and see whether the pacer picks the best.

## Wrong guesses
- **The median length.** In the simulator, one save in seven met a disk's stall of up to 300 ms, and a job that planned for the median ran at 445 iterations in 10 s in place of 496. The cost is now averaged over the last 15 saves, which a swap forgets.
- **Young's formula alone.** With saves of 30 iterations and a failure every 15, it asks for 30, and the job advanced one iteration for each failure. The interval is now at most half the time between failures.
- **Any new save is progress.** Saves after 1, 2, 4 iterations creep up to a crash that always recurs, and would hide it. A run of crashes now ends only when the job gets past the first of them.

Doubling from 1 would cost `grid` five more saves in each recovery, so steps shorter than twice a save's cost are skipped.
