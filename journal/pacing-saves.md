# When to save

**Problem.** The main job made 34 saves in 1,000 iterations, where promise 3 asks for 20. The pacer timed two ways, stopping and hiding, in trials; the two were nearly equal, so noise chose.
And every epoch first saved after 25 iterations, so a job that failed every 15 never saved, and was told that it lacked memory.

## The first policy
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

**On 32 processes it saves more often than 3fed95f2 did, and gains no time:** 32 saves in 800 iterations of `grid`, for 27, and 318 in 8,000 of `latency`, for 273. Milliseconds an iteration on two simulated
machines of a Zen 3 EPYC, with the interval forced, in turn. The first run of each was on a disturbed host.

| | As the pacer chooses | Every 40 | Every 50 |
|---|---|---|---|
| `grid` | 14.1, 12.0, 12.1 | 14.4, 11.7, 12.6 | 15.0, **11.5, 11.7** |
| `skew` | 6.7, **3.8, 4.1** | | 6.6, 4.4, 5.0 |
| `latency` | 0.64, 0.27, 0.32 | | 0.54, 0.30, 0.33 |

So stopping every 50 is right on `grid`, by 4% and with half the writes, and wrong on `skew`, by 15%. The pacer misses the first for two reasons. A hidden save of `grid` costs 82 ms, where it reckons 37, since the disk's own
traffic to memory is not counted. And a save takes 157 ms while the workers stand but 300 beside them, so one that is begun earlier seems to need a longer lead still.

## Measuring what hiding costs
Workers now time their iterations with a save under way and without (`pace.h`). The pacer learns two numbers: the share of their time that they lose beside a save, and the save's speed beside them, over its speed while they stand.
It takes each to favour a trial until it has three measurements, and forgets it after 250 saves without one. More saves must also spare 4% of what saves cost. The node's processor time, and its factor of two, are gone.

Both builds in turn, on 32 processes of a quiet EPYC; the answers of these runs were not checked:

| | Iterations | Before: time of one; saves | After |
|---|---|---|---|
| `grid` | 1,600 | 12.03 ms; 63 | 11.55 ms; 47 |
| `skew` | 1,600 | 4.34, 4.27 ms; 43, 41 | 4.18, 4.11 ms; 41, 43 |
| `latency` | 8,000 | 346, 330, 303, 346 us; 289 to 296 | 346, 354, 356, 317 us; 165 to 196 |

So `grid` gains 4% in its one pair, though 23 of its saves still came after 25 iterations. On `skew` the choices are the same, so the difference is noise. **`latency` is 4% slower in the mean,** within the runs' spread, with two fifths fewer saves.
With the interval forced in turn within one run, `grid` took 11.97 ms every 50 and 11.83 every 40, and `skew` 4.40, 4.14 and 4.16 every 50, 40 and 25.

After a single failure the interval is now Young's too, with the job's age as the time between failures, and at least 10. Where saves are cheap a recovery is mostly repeated iterations. Its gain was not measured.

One of 100,000 fresh schedules of the simulator failed, seed 73019322. The pacer had no part in it: [an old disk let a rival epoch begin](rival-epochs.md).

## Wrong guesses
- **The median length.** In the simulator, one save in seven met a disk's stall of up to 300 ms, and a job that planned for the median ran at 445 iterations in 10 s in place of 496. The cost is now averaged over the last 15 saves, which a swap forgets.
- **Young's formula alone.** With saves of 30 iterations and a failure every 15, it asks for 30, and the job advanced one iteration for each failure. The interval is now at most half the time between failures.
- **Any new save is progress.** Saves after 1, 2, 4 iterations creep up to a crash that always recurs, and would hide it. A run of crashes now ends only when the job gets past the first of them.

Doubling from 1 would cost `grid` five more saves in each recovery, so steps shorter than twice a save's cost are skipped.
The first step was still one iteration, and at [full size](across-machines.md) the job stood 50 s for it. Now that is skipped too, unless the failed epoch had saved nothing new. A new coordinator knows no costs, and nor does a job before its second save, so those still make it.
