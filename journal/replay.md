# Windows and replays: computing a store again in place of making it

**The problem.** On `grid` the main job's sweep runs at the speed of memory, and moves 40 bytes a cell: `r` and `p` are read and written in every trip, and `m` in [every second](deferred-updates.md).
Only fewer bytes could help. And in any program, an array that passed between the stages of a [pipeline](pipelines.md) was stored whole, although it was dead when the pass ended.

Times are from a quiet virtual machine of 32 Zen 3 hyperthreads, without checkpoints, in turn. Each figure is a median with its range. A write costs that machine as much as a read: 103 GB/s reading, and 111 updating.

## The design
One mechanism serves both. A sweep may run on a **window** of an array, a ring of a few planes that stays in cache, and store only the **shell** of each strip: what a halo, a seam or the next strip will look at.

- **A temporary** that is read at a shift lives in its window. That is what "substituting an array through a stencil" was meant to gain, and it computes nothing twice.
- **A dry trip** of a loop keeps `r` and `p` in windows. The next trip replays it two planes ahead of itself, from a copy of the frame and of the product's slots, and then stores. At depth 2 that is 32 bytes a cell, and at depth 3 it is 29.

| Question | Options | Why |
|---|---|---|
| Where it lives | Unroll the loop in the compiler, as the prototype does by hand; or in the runtime | A frame can be copied, so no variable is renamed, and no checkpoint holds anything new. The compiler only names the arrays, and emits each stage's stores once more |
| Halos and seams | Log the ghosts of each level, and send faces from the windows; or store the shells | With shells, halos, seams and early faces are unchanged, and each worker may choose its own depth. It costs a tenth of the stores on a tile of 64 x 32 x 256 |
| Strips | Carry half-done rows to the next strip; or give each strip a shell | One rule for strips and tiles |
| Old values | Copy them into the window; or give kernels two views of one array | At first they were copied, as in the next three sections. [Now they are not](#without-the-copy) |
| Who else needs the arrays | The compiler inserts steps; or the executor asks before each step | A step of a kind that it does not know makes the sweep catch up, so a later feature is safe by default |
| The depth | A rule from sizes; or the clock | It wins at 32 processes and loses at 8 (below), which no size shows. No bit depends on it |

## What each gains by itself
**Windows for temporaries.** `q = laplacian(u); u -= 0.01 * laplacian(q)`; seconds for 100 steps, or for 15 on one process; three runs.

| | Stored whole | In a window | Ratio |
|---|---|---|---|
| 256^3, 32 processes | 0.70 (0.67-0.72) | 0.51 (0.48-0.53) | **0.72** |
| 4096^2, 32 processes | 0.41 (0.39-0.42) | 0.17 (0.15-0.18) | **0.41**; `u` alone nearly fits the L3 caches |
| 256^3, one process | 0.51 (0.51-0.52) | 0.49 (0.47-0.52) | 0.96, which is noise |
| 4096^2, one process | 0.41 (0.40-0.41) | 0.35 (0.35-0.35) | 0.86 |

**Replays.** Milliseconds an iteration of `grid`, with the pass's set-up and the outputs; six runs of 200 iterations, and three of 60 and 30. All depths gave the same `history`, to the bit.

| | MPI | Depth 1 | Depth 2 | Depth 2, dry when `m` is not due | Depth 3 | By the clock |
|---|---|---|---|---|---|---|
| 32 processes | 10.75 (10.6-10.9) | 9.5 (9.2-9.7) | **9.2** (8.7-9.55) | 9.3 (8.7-9.5) | 9.45 (9.25-9.7) | 9.4 (8.45-9.6) |
| 8 | 11.8 (11.4-16.1) | 11.2 (11.0-14.1) | 14.4 (12.9-19.5) | | | |
| 1 | 44.5 (43.6-45.0) | 51.7 (51.7-52.0) | 74.3 (73.0-74.7) | | | |

So depth 2 takes **0.97** of depth 1. It was the faster in all six pairs, but its median lies at the edge of the other's range. `cgls` took 0.99. The bytes alone would give 0.8.

**Why so little.** The machine is only just short of memory. A model of the stages in plain C++ ([its code](patches/sweep-model.cpp)) takes 7 ns a cell on each hyperthread from cache, and 14 from memory. A replay adds over half of the 7 to every second trip, and the copy more.
The model gained 0.93 at depth 2 and 0.96 at depth 3, and the prototype's sweep 0.96 and 0.92. A machine with fewer bytes for each operation should gain more; none was tried.

**Reading a product's vector in place, and looking for NaNs in the kernel** (`runtime/feeder.h`). The kernel had written `r` and `p` to a column, which the search and then the product read again. Now the product picks the few elements that it wants from the arrays,
and the kernel adds each element to a total that is finite unless one is not. They were timed together; the model gives the first 0.89 and the second 0.92 on one process, from cache.

| ms an iteration | MPI | Before | After | Ratio |
|---|---|---|---|---|
| `grid`, 32 processes | 10.75 | 9.55 (9.2-9.8) | 9.5 (9.2-9.7) | 1.00 |
| `grid`, one | 44.5 | 58.7 (57.3-58.7) | 51.7 (51.7-52.0) | **0.88** |
| `latency`, one | 0.58 (0.56-0.58) | 0.84 (0.84-0.88) | 0.73 (0.73-0.74) | **0.87** |

**On one process both shapes still lose to MPI,** by 1.16 and 1.25.

## Where an iteration goes now
Seconds of `perf` samples over 32 processes, for 200 iterations of `grid` on one machine; one run each.

| | Kernels | Copying | Zeroing the product's column | Waiting in the endpoint |
|---|---|---|---|---|
| Depth 1 | 35.0 | 1.5 | 1.0 | 12.7 |
| Depth 2 | 28.1 | 6.0 | 1.1 | 11.7 |

With checkpoints and two machines, at e0488497, which holds others' work too: Tessel's seconds over MPI's by `versus.py --outer 4 --checkpoints --repeats 1`, on three seeds, with every answer checked. The first round's host was disturbed.

| | Runs | Median | Target |
|---|---|---|---|
| The example, `grid` | 10.19 / 13.77, 9.34 / 13.64, 9.15 / 14.95 | 0.68 | 0.62 |
| The textbook, `grid` | 15.12 / 13.86, 13.54 / 12.96, 13.74 / 12.91 | 1.06 | 0.95 |
| The textbook, `skew` | 4.76 / 4.19, 5.26 / 4.89, 4.67 / 4.46 | 1.08 | 0.95 |

**All three miss.** On `skew` the textbook sends two factors for each ray. A second copy of the matrix, with `w` in it, would spare that and lose the caches that the two products share; it was not tried.

## The first tests tested nothing
`tests/random/test_replays.py` passed on 70 seeds, and went on passing with the nesting of cores removed. At low thresholds its arrays counted as possibly sparse, which bars windows and replays, while the test that counted them ran without those thresholds.
Meanwhile an independent generator found a wrong answer: a seam at the region's edge, which another array's border had put there, read a core that was never stored. Plant a bug before believing a new test.

## What gained nothing, and wrong guesses
- *The textbook's `q` is stored.* It has not been since [the first fusion](fusion.md). Its three passes move 72 bytes a cell, and no replay helps: leaving `p` or `r` unstored in one pass makes another read both. Alternating gives 68.
  Evaluating `p` only under the nonzeros in the first pass would give about 62. Without saves it takes 14.7 ms, for MPI's 10.75.
- Running all stages on pieces of 512 cells, to stay in the first-level cache: 1.00 to 1.04 in the model. Prefetching to the second level: 0.99 to 1.02.
- *A dry trip should be the one that updates `m`, to even out the traffic.* It is built so, and the other phase is as fast.
- Putting `m` off for three trips would spare 2.7 of depth 3's 29 bytes. Depth 3 already loses to depth 2 for its arithmetic, so this was not built.
- Huge pages are in use already, and streaming stores cannot help arrays that are updated in place.

## Without the copy
A kernel that stores a replayed array at every index reads its old values through a second pointer (`View::to_old`). For the oldest trip that passes, that leads to the array, and for later ones to the window.
Stages before the store are shown the array itself. Only what that trip does not store is still copied in, and all of an array whose store has a mask.

Milliseconds an iteration of `grid`, with the pass's set-up and the outputs; three runs in turn, in order, of 200 iterations on 32 processes. "After" also has [the joint and the cleared column](fused-stages.md), which change nothing at depth 1.
All gave the same `history`, to the bit.

| | Depth 1 | Depth 2 | Depth 3 |
|---|---|---|---|
| MPI | 11.3, 11.5, 10.85 | | |
| Before | 10.4, 9.9, 9.55 | 10.75, 9.55, 9.4 | |
| After | 10.6, 9.7, 9.75 | 9.75, 9.8, 8.9 | |
| And a replay prefetches the next block, not the next plane | | **9.05, 9.55, 9.25** | 10.3, 9.8, 9.65 |
| And a cell weighs 1.4 nonzeros in the layout, not 4 (other bits) | | 9.7, 9.45, 9.5 | |

Depth 2 now takes **0.95** of depth 1, where it took 0.97, and each step is within the noise. Copying fell from 6.0 s of `perf` samples to 2.2, where depth 1 has 1.5. The clock still chooses, and took 8.9 in the one quiet run that left it to.
On 8 processes depth 2 went from 17.2, 13.0 and 15.9 to 14.4, 12.4 and 15.6, and still loses to depth 1 (12.3, 10.7 and 14.3; before, 13.1, 11.9 and 14.7; MPI, 13.3, 11.1 and 15.6). That host was disturbed, as were two of its three rounds at 32, which are left out.

**The bytes promised 0.8, and that was wrong.** With ghosts, padding, the matrix and the shells, a cell moves 50 bytes at depth 1 and 42 at depth 2, which is 0.84.
And [a model without any overhead](patches/fused-stages-model.cpp) gets only 0.90 to 0.93. Nanoseconds a cell on each of 32 threads; two medians of seven:

| | Depth 1 | Depth 2 | Depth 3 | Depth 4 |
|---|---|---|---|---|
| From cache, with the stages in two loops | 4.6 | 6.4 | 8.35 | |
| From memory, likewise; beyond depth 2, `m` is updated only when all is stored | 14.6, 14.6 | 13.3, 13.6 | 13.4, 13.8 | 14.6, 14.0 |
| With strips half as wide | | 13.75, 14.6 | 13.4, 13.6 | 14.5, 13.5 |
| With non-temporal prefetches | 14.9, 14.9 | 13.4, 13.8 | 14.2, 13.9 | |

Depth 4 moves half the bytes of depth 1, and is hardly faster. Our reading is that the trip that stores has most of both the arithmetic and the traffic, and overlaps them badly; that was not measured.

## Interiors and lodged columns
- **A sweep over part of its arrays** gets windows and replays too. A tile's `Home` is put in the sweep's positions, and the rim is copied into the window like a border. The region may change between trips, which makes the sweep catch up.
  A temporary must be dead after the sweep, so it must be declared in the loop: otherwise its rim keeps it alive, and `tessel export` may ask for it. Such a one is replayed instead. Neither was timed.
- **Lodged nonzeros** add to a few blocks of a product's result. A dry trip records those blocks' totals beside the slots, if they are a quarter of the blocks at most. This was not timed either.
- **Scales** are made afresh for each product, in a pass that costs more than a replay spares, so those products are still not replayed. `sum(A * u) * d` has none.

**The tests had again tested less than they said.** They set the depth with `monkeypatch`, after the fixture had copied the environment. And at low thresholds a matrix that is foreseen to be wide is no operator, so by the time that a program ran it had no product.
Of ten bugs that were planted, six were caught at once, and the others after three cases were added and the depth was really set.
A reader then found that a dry trip could outlive its [weighted matrix](weighted-copies.md), if another product met a NaN. The first test of that passed without the cure, which showed the next point.

## The clock chose badly
It compared six trips at the rival depth with the six before. Reading it for [another reason](the-textbooks-three-passes.md), we found three faults:
- A trial could end on a dry trip, whose replay then fell outside it. So the deeper replay always looked better than it was.
- One save or histogram in either period decided the trial.
- On one process, where depth 2 takes 1.45 times as long, two whole trials cost 5% of a job of 100 iterations.

Now only whole cycles are timed, a period counts by its median cycle, and a trial whose first cycle loses by a quarter ends there.
We compared the rules on a made-up clock, with the saves, histograms and noise of `grid`, and a dry trip costing 0.85 of a plain one. The figures are the time over that of the best fixed depth, as means of 400 seeds of 8,000 trips.

| Depths 2 and 3 take, of depth 1 | 0.95, 1.01 | 0.97, 1.00 | 1.05, 1.12 | 1.28, 1.40 | 1.45, 1.60 |
|---|--:|--:|--:|--:|--:|
| Before | 1.027 | 1.015 | 1.065 | 1.161 | 1.129 |
| Whole cycles, and an early end | 1.016 | 1.012 | 1.024 | 1.020 | 1.012 |
| **And medians** | 1.005 | 1.006 | 1.006 | 1.006 | 1.005 |

**Those are a simulation's, and have one worker.** The only real gain that was measured is 2% on one process. At 32, with saves, the first two rules ran twice each on a disturbed host: 9.5 and 8.7 s before, and 7.8 and 8.6 after, where fixed depths took 7.4 to 10.4.
The workers agreed less under the second (22 and 24 of 32, for 29 and 32), and it stayed longer at depth 1: the bias had hurried them to what is the better depth on that machine. That is why we added the medians, which were not timed at 32.
Workers that once disagree also try at different trips from then on. Nothing brings them back into step; a vote in the trip's round would.

## A matrix that is first used in the loop
Its `Prepare` stands in the loop too, and made every dry trip catch up at once. Now a dry trip passes one that has nothing to do. With depth 2 forced on such a loop, on one busy Zen 5 core, 30 iterations took 1.18 s for 1.58, of which 0.71 had been catching up.
The example and the textbook's form use their matrix before their loops, and gain nothing.

## For the next owner
1. Workers choose their depths apart, and may disagree (above).
2. This machine has no more to give by replays. Try one with fewer bytes for each operation before deepening them; if depth 3 loses there too, delete it.
3. Workers wait for 23% of `grid`, set-up included, and the histogram takes about 3%. Other prices in the layout do not help.
4. Windows need a rank of 2 or 3.
