# The main job against MPI: where it stands

Every figure is Tessel's wall time over the rival's, from runs made in turn on a 32-core AMD EPYC that other tenants share, with the
median first and the range after. Their load comes and goes, so only such ratios mean anything.

## Now
Whole runs take 0.68 of MPI's time in the geometric mean, and 0.72 in the worst shape: see [the main job at 0.4.0](the-main-job-at-0.4.0.md). What follows is older.

## At 0.2.0
`versus.py --checkpoints` at 8664b6bc, over all 8,000 iterations, on 32 processes of a Zen 3 EPYC, with seeds 440100 to 440102. Every answer passed the checker.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| MPI's seconds | 141.6, 121.4, 122.2 | 103.5, 58.0, 62.5 | 2.46, 2.64, 2.51 | 32.6, 35.7, 35.0 |
| Tessel's | 95.8, 85.8, 88.6 | 56.2, 45.9, 42.5 | 2.14, 2.27, 2.31 | 25.2, 25.9, 34.5 |
| Over MPI | 0.68, 0.71, 0.73 | 0.54, 0.79, 0.68 | **0.87, 0.86, 0.92** | 0.77, 0.73, 0.99 |

**The worst shape is `latency`, at 0.87, and the geometric mean is 0.75. The targets of 0.68 and 0.60 are missed.**
During the first pairs the processors waited 497 s for their host, out of 14,000, and the 0.54 of `rays` should not be believed. During the others they waited 15 and 24 s, out of about 11,600.
We do not know whether the 0.99 of `skew` comes from its seed. A rerun of that pair, on a host that withheld 595 s, had not ended after four minutes, and we did not see which side was running.

The worst shape was published as 0.75 before. Tessel has not slowed: `latency` took 2.4 to 2.8 s then. But MPI took 3.3 to 4.1 s on that host, and 2.5 to 2.9 s in all six runs here and in the next section.
So 0.87 is what a quiet machine gives, and **`latency` has gained nothing since 3fed95f2.** We met no other make of processor in these runs.

### Against older builds, and the textbook form
At b8c29c9d, with checkpoints on 32 processes, on seeds 420100 to 420102. MPI and the four others ran in turn, for 600, 800, 8,000 and 1,200 iterations, with the commands of `versus.py`, and every answer was checked.
Each build ran its own example. The processors waited 28 s (nearly all on `grid`), 15 and 3 s, out of about 5,200.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| MPI's seconds | 10.26, 9.54, 9.62 | 6.64, 6.85, 6.39 | 2.57, 2.85, 2.58 | 5.76, 6.09, 5.86 |
| **b8c29c9d over MPI** | 0.75, 0.75, 0.75 | 0.78, 0.74, 0.82 | 0.86, 0.88, 1.03 | 0.78, 0.73, 0.76 |
| 3fed95f2 over MPI | 0.89, 0.90, 0.87 | 0.83, 0.81, 0.83 | 0.83, 0.87, 0.92 | 0.93, 0.95, 0.92 |
| `bench/BASELINE` over MPI | 1.23, 1.17, 1.13 | 0.99, 1.14, 1.00 | 1.06, 1.20, 1.24 | 1.09, 0.97, 1.03 |
| The textbook form over MPI | 1.08, 1.02, 0.98 | 0.71, 0.79, 0.82 | 0.92, 1.15, 1.01 | 1.06, 1.04, 0.99 |
| b8c29c9d over 3fed95f2 | 0.84, 0.84, 0.86 | 0.95, 0.92, 0.99 | 1.04, 1.00, 1.13 | 0.83, 0.77, 0.82 |
| b8c29c9d over `bench/BASELINE` | 0.61, 0.65, 0.66 | 0.79, 0.65, 0.82 | 0.81, 0.73, 0.83 | 0.71, 0.76, 0.74 |

The textbook form meets its target of 0.9 only on `rays`. `latency` took longer than at 3fed95f2 in all three pairs, and in the three below.

Milliseconds an iteration, from further runs with `--profile` in the same turns:

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| The median, b8c29c9d | 9.7, 9.2, 8.9 | 5.3, 5.7, 5.6 | 0.15, 0.17, 0.15 | 2.7, 3.1, 3.0 |
| The median, 3fed95f2 | 11.1, 9.9, 9.6 | 5.3, 6.3, 5.6 | 0.16, 0.19, 0.17 | 3.9, 4.3, 4.1 |
| The slowest 1%, b8c29c9d | 147, 156, 152 | 17, 19, 16 | 5.9, 7.6, 7.2 | 12, 15, 15 |
| The slowest 1%, 3fed95f2 | 109, 123, 135 | 13, 17, 14 | 3.3, 4.8, 3.9 | 27, 18, 18 |

**The slowest iterations have become slower in three shapes.** On `latency` that cancels the median's gain of a tenth. Saves are the likely cause, but we did not trace it.

### On 1 and 8 processes, and among strangers
The same build and method, on seeds 420100 to 420102 and 430100 to 430102. A cell has the median ratio, and then Tessel's seconds over MPI's in each pair.
One process cannot save on two machines, so there neither side saved.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| 1 process; 200 iterations (`latency` 2,000) | 1.26: 11.51/10.12, 11.31/8.99, 11.52/9.16 | 0.73: 12.46/15.71, 12.05/16.59, 11.98/16.73 | 1.30: 1.78/1.46, 1.74/1.33, 1.75/1.35 | 0.56: 6.45/12.36, 6.31/11.26, 6.55/11.20 |
| 8; 400, 400, 8,000 and 600 | 0.89: 4.55/5.29, 5.00/5.59, 4.78/5.12 | 0.87: 3.45/4.32, 3.97/4.57, 4.75/5.05 | 0.84: 2.15/2.57, 2.09/2.89, 2.60/2.99 | 0.76: 3.58/4.17, 3.60/4.72, 4.31/5.90 |
| 32 among strangers; 600, 800, 8,000 and 1,200 | 0.12: 7.61/66.9, 7.56/63.7, 8.06/62.3 | 0.10: 8.05/81.5, 8.28/77.1, 8.37/82.3 | 0.09: 5.33/62.4, 5.59/60.3, 5.51/45.7 | 0.08: 6.69/86.0, 7.18/84.3, 6.47/77.0 |
| The same, each MPI rank under `setsid`; 200 (`latency` 2,000) | 0.40: 2.99/7.31, 2.89/7.21, 2.94/7.45 | 0.44: 2.65/6.02, 2.60/6.17, 2.64/5.99 | 0.14: 2.19/13.72, 1.91/13.18, 1.87/15.54 | 0.31: 1.83/5.37, 1.68/5.44, 1.66/5.88 |

On one process `grid` and `latency` lose to MPI. [Strangers](giving-way.md) take a tenth of each core, and the target of 0.9 is met.
But the third row flatters us. That kernel shares out time by session, and MPI's 32 ranks are in one. Giving each rank its own made MPI's iterations about three times as fast, except on `latency`. So quote the fourth row.
Its ranks are still pinned, and never yield; we tried no other setting. We had not expected MPI to be so slow, and the first runs on 1 and 8 processes were cut off by our own time limit. Those that were missing ran later, on another host.

## At 41fc2783
`versus.py --checkpoints` on 32 processes of a Zen 3 EPYC, with 3fed95f2 and 41fc2783 in turn, on seeds 290110 to 290112. Runs had 1,400 iterations (`skew` 3,000, `latency` 8,000), and every answer passed the checker.
**The host's load was uneven.** The processors waited for it 21, 3 and 16 s in the runs of 41fc2783, and 15, 10 and 7 s in those of 3fed95f2, out of about 3,000. Each wait is for all four shapes together.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| 3fed95f2, over MPI | 0.89, 0.89, 0.84 | 0.77, 0.83, 0.75 | 0.80, 0.67, 0.72 | 1.15, 0.94, 0.95 |
| **41fc2783** | 0.76, 0.69, 0.72 | 0.73, 0.76, 0.70 | 0.68, 0.72, 0.77 | **0.75, 0.72, 0.87** |
| Its seconds over those of 3fed95f2 | 0.89, 0.73, 0.90 | 1.25, 0.80, 0.89 | 1.06, 1.00, 0.99 | 0.63, 0.83, 1.02 |

The worst shape is at 0.75 and the geometric mean at 0.73, where 3fed95f2 has 0.95 and 0.83. **The targets of 0.68 and 0.60 are missed.** The step from 1ec273e9's 0.77 and 0.74 is smaller than the spread of these runs, which were also shorter, so it shows no gain.
Only `grid` took fewer seconds than 3fed95f2 in every pair, and `latency` has not moved. In the pair where `rays` took 1.25 times as long, MPI took 1.33 times as long too. We did not trace `skew`'s 0.87, which may come from the host or from the seed.

## At 1ec273e9
`versus.py --checkpoints` on 32 processes of a Zen 3 EPYC, with 3fed95f2 and 1ec273e9 in turn, on seeds 280110 to 280112. Runs had 2,000 iterations (`skew` 4,000, `latency` 8,000), and their answers were checked.
The processors waited for their host 5 to 20 s in each run of 1ec273e9, and 10 to 35 s in those of 3fed95f2, out of about 3,800.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| 3fed95f2, over MPI | 0.88, 0.85, 0.84 | 0.75, 0.77, 0.76 | 0.75, 0.68, 0.70 | 0.85, 0.97, 1.03 |
| **1ec273e9** | 0.70, 0.72, 0.71 | **0.73, 0.78, 0.77** | 0.69, 0.71, 0.71 | 0.76, 0.76, 0.76 |
| Its seconds over those of 3fed95f2 | 0.86, 0.82, 0.88 | 0.98, 1.02, 0.95 | 0.97, 0.99, 1.03 | 0.82, 0.79, 0.73 |

The worst shape is at 0.77 and the geometric mean at 0.74. **The targets of 0.68 and 0.60 are missed.** `skew` gained from [smaller blocks](fine-blocks.md), and `grid` from [smaller saves](related-arrays.md) and [their pacing](pacing-saves.md).
**`rays` was 0.71 at ea91ba6a,** on other seeds and another host. That seems to be no regression: run in turn on one seed, that code took 5.03 to 5.60 ms an iteration, and this 5.06 to 5.37, in four runs each.

Hosts still differ more than our changes do. On one where MPI took 0.267 ms an iteration on `latency` and 4.2 on `skew` (one run each), nearly the same code took 0.27 to 0.30 and 3.7 to 4.3, with answers unchecked.
The textbook form took 5.5 on `skew` there. On a third host, in two short runs, it took 1.12 and 1.13 of MPI's time on `grid`, and 1.17 and 1.41 on `skew`: **it misses 0.9.**

## At ea91ba6a
`versus.py --checkpoints` on 32 processes of a Zen 3 EPYC, with 3fed95f2 and ea91ba6a in turn, on seeds 270108 to 270110. Runs had 2,400 iterations (`latency` 8,000), and their answers were checked.
The processors waited for their host 2 to 5 s in each run of ea91ba6a, and 3 to 11 s in those of 3fed95f2, out of about 6,000.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| 3fed95f2, over MPI | 0.83, 0.85, see below | 0.80, 0.72, 0.80 | 0.73, 0.80, lost | 0.92, 1.06, lost |
| **ea91ba6a** | 0.76, 0.78, 0.75 | 0.71, 0.68, 0.72 | 0.67, 0.70, 0.69 | **0.82, 0.88, 0.84** |
| Its seconds over those of 3fed95f2 | 0.92, 0.87 | 0.92, 0.94, 0.82 | 0.98, 0.94 | 1.01, 0.80 |

The worst shape is at 0.84 and the geometric mean at 0.74. **The targets of 0.68 and 0.60 are missed.** The two lost figures had been cut off the end of the output.

On another host MPI's `latency` took only 2.2 to 2.5 s. There, in two quiet runs of 600 to 8,000 iterations whose answers were not checked, the same code took 0.80-0.81 of MPI's time on `grid`, 0.72 on `rays`,
**0.96-1.00 on `latency` and 0.92-0.95 on `skew`**; 3fed95f2 took 0.90-0.92, 0.77, 1.04 and 0.99-1.06. So the host moves the ratio by more than this work did.

**3fed95f2 failed the checker on `grid` with seed 270110.** The variance of `m` in the first row was off by 1.3e-10, against a limit of 6.4e-11. The example's `moments` takes its sums about a lane's first value, and
in the first iteration `m` is nearly all zeros, so a first value on a ray would cancel; we did not trace that. ea91ba6a is within 6e-13 there, but only because its lanes begin elsewhere, so another seed could fail it too.
A spike in the first cell later reproduced it, and the example now sums about the mean that `m` had when the pass began.

| What gained | By itself |
|---|---|
| [Putting `m` off](deferred-updates.md) | `grid` 0.90 |
| [`A * (w * u)`](main-job-roofline.md#the-regression) in the example | `skew` 0.88 |
| [Cheaper scatter moves; bundles and lanes](crossings.md) | `rays` 0.92; `latency` 0.94 and 0.98 |
| [Prefetching a panel's heads](main-job-roofline.md#what-gained) | `skew` 0.92, near the noise |

What stands in the way: on `latency`, [saves that must follow one another](the-steps-of-a-save.md#what-is-left-two-saves-under-way); on `grid`, [a save's 3 ms an iteration](pacing-saves.md) and the 40 bytes a cell;
on `skew` and `rays`, [memory, and an exchange during which it stands idle](main-job-roofline.md#the-floors).

## At the end of round 2
With checkpoints on both sides and all 8,000 iterations, no shape's median is above 0.9. The geometric mean was 0.78 at 784ac3c, which **misses the target of 0.72**. At d93bed6 it was 0.66, but on a disturbed host that
slowed MPI most, so we do not count that; there the worst pairs were 1.10 on `grid` and 1.02 on `skew`. [Both runs](what-checkpoints-cost.md#all-8000-iterations) are in the entry on checkpoints. What follows is older.

## Early in round 2
Against the stronger rival, at 32 processes, with three pairs and every answer checked. The runs were of 400 iterations (8,000 for `latency`),
not the 8,000 that the targets ask for, so starting and reading the data weigh more. In this section "now" is 1e2bafe, and "before" is 8e27372, before the speed work.

| | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| No checkpoints, now | 0.90 (0.86-0.94) | **0.92** (0.86-0.93) | 0.64 (0.58-0.94) | **0.84** (0.62-0.90) | 0.82 |
| No checkpoints, before | 1.11 (1.05-1.16) | 0.78 (0.68-0.84) | 0.71 (0.71-0.72) | 0.71 (0.67-0.76) | 0.82 |
| Checkpoints on both sides, now | 0.87 (0.74-1.45) | **1.08** (1.02-1.13) | 0.78 (0.74-0.79) | 0.88 (0.85-0.96) | **0.90** |
| Checkpoints on both sides, before | 1.03 (1.02-1.09) | 0.94 (0.90-0.98) | 0.37 (0.27-0.55) | 0.88 (0.84-0.98) | 0.75 |

| Target | Measured | |
|---|---|---|
| No checkpoints: `grid` at most 0.95 | 0.90 | met |
| No checkpoints: `rays` and `skew` at most 0.7 | 0.92 and 0.84 | **missed** |
| No checkpoints: `grid` on 8 processes at most 1.05 | 1.01 (0.91-1.05), over only 100 iterations | met |
| Checkpoints: no shape above 0.9 | `rays` 1.08 | **missed** |
| Checkpoints: geometric mean at most 0.72 | 0.90 | **missed** |

`grid` gained. **`rays` is worse than before in both modes, with ranges that do not overlap**, and so is the median of `skew` without checkpoints. Run in turn, today's `rays` solves
in 1.23 times the time, and the loss is in the [generated product kernels](generated-sparse-kernels.md). On `latency` with checkpoints it is the rival that changed, from 5 to 16 s then
to 3.2 s now, while Tessel went from 3.0 s to 2.5. One run of `grid` with checkpoints took 10.0 s, where the other two took 5.5 and 5.6; the host was busy at times.

The rest of this file holds round 1's figures, against the older, weaker rival.

## At 32 processes
`versus.py` at 340f59f: all 8,000 iterations, a fresh seed for each of three pairs, and every answer checked. The third pair of `grid`
without checkpoints was not run, for lack of time.

| | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| No checkpoints | 0.89 (0.87-0.92) | 0.73 (0.62-0.74) | 0.70 (0.62-0.70) | 0.70 (0.62-0.80) | 0.75 |
| Checkpoints on both sides | **0.88** (0.84-0.88) | 0.74 (0.68-0.79) | 0.87 (0.84-0.87) | 0.77 (0.64-0.87) | **0.81** |
| Tessel's seconds, without and with | 107, 136 | 49, 53 | 0.9, 3.1 | 32, 36 | |
| With over without | **1.27** | 1.08 | 3.5 | 1.14 | |

The targets were no shape above 1.0 and a mean of 0.8. Without checkpoints both are met. **With them the mean misses by 0.01**, and `grid` misses the
aim of 1.2 over itself, where the disk sets the pace ([checkpoint-speed.md](checkpoint-speed.md)). That commit also saved all of `history` at every
checkpoint, 3 MB where one tile would do, which matters on `latency` and was mended in da932ac. After that, three checked pairs of `latency` on a quieter host gave 0.76 (0.69-0.76) with
checkpoints and 0.69 (0.68-0.84) without.

**The checker can fail a right answer.** One whole run of `skew` (seed 1, 64 tiles, against MPI on 6 processes) failed "convergence keeps pace" with 1.87
against a limit of 1.5, in one outer iteration. There MPI differs from itself by 1.28 and Tessel from itself by 1.89, and neither is behind on the whole.
The checker was left as it is. None of the 23 pairs above failed.

## Where the time goes
Shares of the mean process's time with checkpoints, from one `--profile` each at 9c16463. The slowest 1% of iterations are in [checkpoint-speed.md](checkpoint-speed.md).

| | Sweeps of the grid, with their products | Rounds and exchanges, mostly waiting | Saving | Histogram |
|---|---|---|---|---|
| `grid` | 60% | 22% | 12% | 2% |
| `latency` | 15% | 48% | 23% | 6% |
| `skew` | 45% | 37% | 5% | 3% |

Without checkpoints `rays` spent 57% in products and 27% waiting (119f328). `grid`'s 64 bytes a cell come to 80 GB/s over the whole job without checkpoints, two thirds of the 121 GB/s
that a triad reached on such a machine.

## Fewer processes, and PETSc
These are solving times from short runs at several commits, with answers not checked, so they are rough.

| | `grid` | `rays` | `latency` | `skew` | Target |
|---|---|---|---|---|---|
| 1 process | **1.1-1.7** | 0.83-0.97 | **1.1-1.2** | 0.68-0.70 | 1.1: **missed** |
| 8 processes | 0.83, one pair | 0.70-0.83 | 0.88, one pair | 0.63-0.79 | 1.1 |
| PETSc over the textbook form, one pair | 3.4 | **2.4** | **2.7** | 3.9 | 3: **missed** |

At 2fd360e, whole commands with answers checked gave: `latency` 0.95 (0.93-1.01) on 1 process and 1.02 (0.75-1.11) on 8; `grid` 0.96 and 1.06 on 8, over 200
iterations; and PETSc over the textbook form 3.3 (2.7-3.9) on `latency`. There was no time to repeat the rest so.

On one process the sweeps are nine tenths of the time. Prefetch distances, block sizes, the order of slabs and a fused lead were each tried, and none was worth more than the noise.
On `rays`, PETSc took only twice the rival's time on this machine.

## Where the gains came from
| | |
|---|---|
| Two passes and two rounds an iteration, from rules that any program gets | [fusion.md](fusion.md) |
| Reading the operator once for both products; narrow indices; values that repeat, which other data may lack | [sparse-placement.md](sparse-placement.md), [sparse-formats.md](sparse-formats.md) |
| Rounds through shared memory, and halos sent inside them | [rounds.md](rounds.md) |
| Saves in one pass, packed, and paced by measurement | [checkpoint-speed.md](checkpoint-speed.md) |
| Tried for nothing: lending cores, block shapes, other leaders | [lending-cores.md](lending-cores.md), [fusion.md](fusion.md) |

`grid` is limited by memory on both sides; [fusion.md](fusion.md) measures its floor. What these rules do for other programs is in
[programs-unlike-the-main-job.md](programs-unlike-the-main-job.md). Building this one's kernels takes 2.5 s of processor time, once; recovery on `grid` takes 0.43 s.

## More processes and machines
| | `latency` | `skew` | Target |
|---|---|---|---|
| 1,000 processes on a busy Xeon, 400 iterations, one checked pair | 0.16 | 0.13 | 0.5 |
| The same, solving alone | 0.28 | 0.15 | 1.0 |
| 64 separate machines, with checkpoints, 800 iterations, three checked pairs | 0.53 (0.50-0.54) | 0.83 (0.80-0.90) | 1.0 |

`rays` on those 64 machines is a loss, 1.04. [The page on scaling](scaling-at-0.1.0.md) has the rest.

## The baseline
`bench/BASELINE` is 27c4d37, the first commit that did the whole job with checkpoints. One pair each, 600 iterations (8,000 for
`latency`), answers not checked:

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| No checkpoints | 0.88 | 1.21 | 1.02 | 0.99 |
| Checkpoints | 1.05 | 1.23 | 1.16 | 1.13 |

