# What turning checkpoints on costs

**Problem.** Against MPI, `rays` went from 0.92 to 1.08 when checkpoints were turned on, and `latency` from 0.64 to 0.78. We took that for the price of saving.
But a job that saves needs two machines, so it also sends over TCP what it would have shared in memory.

All figures are from 32 processes on a 32-core EPYC, with temporary switches and time stamps. Variants ran in turn, and the hosts differ from table to table. At the start, in ms:

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| Median iteration on one machine | 9.4 | 6.6 | 0.11 | 3.5 |
| On two simulated ones | 9.6 | 7.6 | 0.17 | 3.7 |
| And saves, spread over their iterations | 2.0 | about 0.1 | 0.07 | 0.4 |

**So only on `grid` was it mostly the saves.**

## The second machine
On `rays` an aggregator packed again what it had just received, and 10 aggregators served 16 owners, so that some had two. The median iteration of `rays` in ms, from four runs of each:

| | One machine | Two |
|---|---|---|
| Before | 6.47 | 7.93 |
| Even stripes; leaves read in place from their aggregator's window, as from an owner's | | 7.14 |
| And a reduce's messages are packed with stores that pass the caches by (e7b3b6c) | 6.53 | 6.89 |
| No windows: a fetch packs too, with ordinary stores | | 7.14 |
| **No windows, and both directions pass the caches by** | 6.52 | **6.65** |

We had just extended reading in place when the last row showed that it could all go, and 9049578 removed it. A window makes each reader pull whole lines from another core, of which it wants a third.
An ordinary store fetches its line first, from the core that last read it. On `skew` none of this showed above the noise. A first, noisy run had promised 10% on one machine, which was false.

On `latency` the second machine still costs 60 microseconds an iteration. The worker with most neighbours there sends three halos, at up to 20 each, and the round's one message takes about 35.
Reno in place of this kernel's BBR gained nothing, and nor did huge pages for the shared heap. A round in which each worker sends its own slice would spare the leader's copies, but send 16 messages for one; it was not built.

## Starting
A node took 40 to 100 ms to take over its workers' sockets. Once a process has threads, each doubling of its table of descriptors waits for every core to pass through the kernel, and ours were spinning.
The table now grows before the first thread. Workers run after 75 to 80 ms, where it was 118 to 179.

The pacer's first trial of stopping cost a job of 400 iterations about 5%, and hiding won on every shape. It now comes at the 20th save and not the 6th.

## `grid` is bound by memory
A save is 269 MB, twice. It holds the workers for 23 to 29 ms (6 for the guess, up to 13 to pack), and the disk then needs 250 to 300 ms beside them, but only 140 when they are stopped. That is just over 25 iterations.

| Tried, 600 iterations; one run each | Seconds |
|---|---|
| Two machines, no saves | 6.4 |
| **As it is** | 7.7 |
| Stopping for each save | 8.6 |
| No guess | 9.0 |
| All but the writes to the disk, as a bound | 7.0 |

`m` as its distance from the last save takes 52 bits in the second pass and 49 in the eighth, for 57, and a neighbour predicts it to 53. That is 4 to 7% of a save, for another copy of `m` to read at each. Neither was built.
Eight writers a copy, or one, changed nothing.

## Smooth fields
`wavefield_history` was at the disk's bound, so only fewer bytes could help. Bits for each `f32`, as differences of the given order along a row, with a width for every eight:

| Order | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Its field after 300 steps | 16.7 | 14.3 | 12.5 | 11.2 |
| After 3,000 | 13.1 | 9.0 | 6.1 | 5.9 |
| A wave of 40 points a wavelength | 26.5 | 25.8 | 25.4 | 25.9 |
| Of 10 points | 32 | 32 | 32 | 32 |

Packing now tries third differences where two samples of a block are promising. A save fell from 28.7 MB to 6.7, and the job from 7.0 s (6.9-7.4) to 3.4 (3.3-3.5).
**That field diffuses, and keeps one sign. A real wave at 10 points a wavelength gains nothing,** and stays at 28 bits. Velocity models, travel times and temperatures should gain.

## Small saves
The queue used to wait for 3 MB, which for a small save meant nearly all of it. Now one writer for each disk starts at once, and what comes meanwhile is gathered: 2.79 s for 3.05 on the history, and 1.16 for 1.21 on `latency`.
These were within the noise: writing the record directly, four lanes for 16, and `SCHED_BATCH` for the node's threads. Without the guess `latency` is the same, and `skew` 3% faster, but a slow disk needs it.

## Where it stands
`bench/checkpoints.py --outer 5` at 99accf5: 1,000 iterations, three pairs, results compared byte for byte. The history has 12,000 steps.

| | `grid` | `rays` | `skew` | The history |
|---|---|---|---|---|
| On over off | **1.20** (1.17-1.32) | 1.06 (0.99-1.06) | 1.14 (1.07-1.14) | **2.44** (1.23-2.47) |
| The aim | 1.15: missed | 1.15 | 1.15 | 1.5: missed |
| Slowest 1% of iterations, ms: off, on | 26, 97 | 15, 18 | 9, 16 | 1.1, 6.9 |
| GB written | 17.0 | 0.35 | 1.8 | 3.9 |

The history's lowest figure is from a slow first run without saves. It lasts 1.05 s without them and 2.6 with, and another such host's disk took 2.9 GB/s. So stopping for each save cannot beat 2.4 s, and hiding them,
which writes half as much again, 2.0. What is left is about 3 ms a save of packing, syncs and messages.

At that commit, which also has faster products, `versus.py --checkpoints --outer 2` gave 0.78 (0.77-0.80) on `rays`, and 0.72 and 0.73 in two pairs on `skew`.

## Against the earlier builds
With checkpoints on both sides, over MPI's wall time: 32 processes of a Zen 3 EPYC, 600 iterations (8,000 for `latency`), one fresh seed, the builds in turn three times, every answer checked.

| | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| `bench/BASELINE` | 1.13 (1.13-1.17) | 1.11 (1.03-1.16) | 0.91 (0.86-0.96) | 1.01 (0.97-1.05) | 1.04 |
| c15c021, where round 2 began | 1.03 (1.03-1.05) | 0.81 (0.80-0.81) | 0.69 (0.66-0.70) | 0.77 (0.77-0.83) | 0.82 |
| 2c5be65 | 0.79 (0.79-0.81) | 0.77 (0.70-0.78) | 0.69 (0.65-0.70) | 0.79 (0.70-0.81) | 0.76 |

So the round's gain is nearly all on `grid`, the worst shape and the users' own. On `latency` and `skew` there is none: the general kernels have only won back what the hand-written ones had.

## All 8,000 iterations
Tessel's time over MPI's at 784ac3c, on 32 processes of an EPYC, from three pairs on fresh seeds (five for `skew` with checkpoints). [A later run](#again-on-a-disturbed-host) was less steady.

| | `grid` | `rays` | `latency` | `skew` | Geometric mean |
|---|---|---|---|---|---|
| Checkpoints on both sides | 0.73 (0.69-0.75) | 0.75 (0.74-0.75) | 0.76 (0.73-0.84) | 0.87 (0.83-1.03) | 0.78 |
| None; 600 iterations but for `latency` | 0.92 (0.88-0.96) | 0.70 (0.69-0.71) | 0.80 (0.77-0.83) | 0.74 (0.69-0.81) | 0.79 |

With checkpoints no median is above 0.9, which meets that target. **The mean of 0.78 misses 0.72.**

One of the first three runs of `skew` failed one line of the checker: its pace was 1.7, against a limit of 1.5. All else passed, and its model was within 2.8e-5 of MPI's. The yardstick warns that correct runs can
reach 1.9, and asks for a second reference. We could not give one for that run, because `versus.py` then printed the seed only on success. On three more seeds, which all passed, Tessel's pace against MPI on 32 and on 30
processes was 1.0 to 1.3, and MPI's against itself 1.0 to 1.4. So it was probably rounding, but that is not shown.

## Where `skew` goes
On a Zen 3 EPYC at 32 processes an iteration took 3.4 ms on one machine, 3.7 on two, and 4.1 to 5.0 with saves (one run each). It does not slow as the job goes on: the last tenth of 8,000 was among the fastest.
The two sweeps are 2.5 ms, waiting 0.9, and the histogram 0.1. With all values made to share a few cache lines, as a bound, the sweeps took 0.6 of their time. So they wait for `A`, which with the vectors just outgrows the L3 caches.

Runs differ by 5%, which hides most changes. So variants that change no bit took turns *within* a run, every three iterations; that resolves about 1%.

| Tried on `skew`, two machines | Median iteration, over that without |
|---|---|
| **Keeping `A p` for its second use,** rather than adding up its messages again | 0.99, twice |
| Prefetching the matrix twice as far, past the caches, or both | 0.99-1.02 |
| Prefetching the next panel; a scatter's next lists and messages | 1.01; 1.00-1.01 |
| Ordinary stores into messages | 1.02 |
| The second sweep backwards, in 8 or 32 slabs, to find the end of `A` in cache | 1.02 |
| Slots in the order of their roots (seven separate runs) | 1.04, within the noise |

We had expected most from going backwards. A plain streaming loop on that machine gained nothing from it either.

**The guess cost more than it spared.** A save took 10 to 11 ms from the workers with it, and 6 without, though it then came every 33 iterations and not 36 to 40. The guess had been credited with all of the disk's time
that it spares, but workers that go on meanwhile lose only an eighth of that on `skew` and a sixth on `grid`. It is now credited with a fifth while saves last under 25 iterations, and with all otherwise.

With that, the kept result and [better cuts](sparse-placement.md#looking-ahead), solving with checkpoints took 0.95 (0.88-1.08), 0.98 (0.93-1.02) and 0.93 (0.89-1.01) of its former time on three seeds: seven pairs each, of 600 iterations,
answers not checked. `latency` took 1.01 (0.95-1.02). The three changes were not timed apart.
`grid` took 1.01 (0.98-1.02) and `rays` 1.04 (0.99-1.07), in three pairs of 400 iterations.

**Against MPI no gain shows.** Over all 8,000 iterations, with answers checked, `skew` took 0.86 (0.78-0.86) of its time, where another seed and host had given 0.87; and `latency` 0.84 (0.81-0.91), for 0.76.

**A wrong answer, found on the way.** With `--threads`, several threads take blocks of one tile's product, and they shared the tile's scratch. A reduction with a `finalize` then gave wrong sums, or crashed, on tiles of more than one slab.
Each thread now has its own, and `tests/runtime/test_large_tiles.py` keeps the case.

## Again, on a disturbed host
At d93bed6, on 32 processes of a Zen 3 EPYC, with checkpoints on both sides and all 8,000 iterations. Every answer passed the checker, `skew`'s pace included. Each cell is MPI's seconds, Tessel's, and the seed.

| | `grid` | `rays` | `latency` | `skew` |
|---|---|---|---|---|
| First pair | 127.9, 105.6 (791038) | 94.0, 69.1 (541729) | 26.8, 11.7 (477704) | 51.9, 36.4 (585395) |
| Second | **133.1, 146.4** (988450) | 65.9, 45.4 (34765) | 29.9, 4.8 (14973) | **40.5, 41.1** (786227) |
| Third | 144.5, 104.3 (629232) | 65.3, 51.1 (359634) | 3.1, 2.3 (434210) | 91.4, 38.6 (363785) |
| Tessel over MPI | 0.83 (0.72-1.10) | 0.73 (0.69-0.78) | 0.44 (0.16-0.75) | 0.70 (0.42-1.02) |

No median is above 0.9, but Tessel lost two of the twelve pairs. **The mean is 0.66, and we do not count the target of 0.72 as met.** MPI usually takes 3 s on `latency` and 38 on `skew`, so those medians come from its bad runs.
With the one undisturbed pair of `latency` the mean is 0.75, and with that and the 0.86 that `skew` gave above, 0.79.

The machine's processors waited for its host for about 2% of the time, five times as much as in the runs of `skew` above. A job that meets thousands of times a second feels every such wait.
We take that for the cause, also of Tessel's 146 s on `grid`, but did not show it, and did not watch the disk.

Without checkpoints the README has the ratios. There too one pair of `latency` was disturbed: 8.6 s and 3.2, where both usually take under 2. The third pairs of `latency` and `skew` were cut off by the time allowed, and were run afterwards on another, quiet Zen 3.

After the client began to sync its memory of saves (ceebf05), `latency` with checkpoints took 0.72 (0.62-0.73) of MPI's time on a quiet host, and 715334b, in turn with it, 0.71 (0.66-0.76): six checked pairs each.
