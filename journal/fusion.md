# Getting an iteration into two passes and two rounds

The lead has since become the first stage of a pipeline, and lagging a stencil is now done: see [pipelines.md](pipelines.md).

## The problem
Lowered statement by statement, an iteration of the main job has nine rounds, and a pass for every statement and
temporary (`tessel explain --no-fusion`). The rival has two rounds and two passes over the grid, by four tricks: it never
stores `q`, it sums in the loop that produces the values, it takes p.(R p) in the loop that makes `p`, and it exchanges the
halo of `r` during a round and computes the ghosts of `p` itself. Each had to become a rule that any program gets.

## The rules
1. **Substitute before scheduling.** A scheduler that runs things as early as it can would compute `regularise(p)` before
   the first round and then have to store it. So an array that is used once is first moved into its use. One that is used
   twice is moved too if it reads only one stored array, which is how the textbook form loses its `q`.
2. **Schedule by rounds.** Each statement knows the longest chain of rounds that follows it. Those on the longest chain
   run first, a round is taken only when none of them can, and other sweeps wait in case they can join a later one. This
   gives the least number of rounds that the dependences allow.
3. **A lead.** A stencil cannot share a loop with the statement that feeds it: its neighbours are not ready, and those on
   other tiles never will be. If the feeding statement is element-wise, it becomes the sweep's *lead*: it runs a little
   ahead of each block, and on the tile's ghosts too. It then needs the ghosts of its own inputs, which are ready one
   round earlier, so their exchange overlaps with that round.
4. **Rotate the loop.** Textbook conjugate gradients update `p` last, and the next trip reads it first. That update moves to the top
   of the next trip, under a flag that is false the first time, so no trip is peeled. By count, it takes the textbook form from
   80 bytes a cell to 72.
5. **Fusion never decides an order.** Lowering fixes which tile runs which index; blocks follow from the tile alone; the
   lead moves, and the blocks that reductions see do not. The language tests compare bits with fusion on and off.

## Options not taken
- *Lagging the stencil* behind its producer, the usual skewing, would move the blocks of its reductions, and so their bits.
- *Sending the new faces first*, then sweeping the inside, needs no redundant work. But it is a dependent network step, and
  on 64 machines removing such steps was the one lever that showed in the design's measurements.

## What tuning the sweeps gave
`grid`, 100 iterations, 32 processes on an AMD EPYC; seconds of solving, in four rounds that each ran every variant in turn.

| Variant | Round 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The rival | 1.38 | 1.37 | 1.29 | 1.30 |
| As committed (it writes its outputs inside this time, 0.08 s; the rival does not) | 1.42 | 1.41 | 1.35 | 1.36 |
| Never sweeping backwards | 1.49 | 1.48 | 1.38 | 1.39 |
| No software prefetch | 1.43 | 1.45 | 1.33 | 1.34 |
| Prefetch in the lead too | 1.42 | 1.37 | 1.36 | 1.34 |
| That, twice as far ahead | 1.47 | 1.40 | 1.36 | 1.35 |
| That, with slabs of 8 blocks | 1.44 | 1.37 | 1.39 | 1.32 |
| That, with strips of 4,096 cells | 1.52 | 1.46 | 1.41 | 1.32 |

Only one thing showed in all four rounds: running the second sweep backwards, so that it starts on what the first left in
cache, is worth 2 to 5%. It is legal because lanes are closed at the end of each slab, and slabs combine in a fixed order
whatever order they ran in. The wrong guess was that prefetching and block shapes would matter. Both solvers move the
same 64 bytes a cell at the speed of memory, and moving fewer would change the recurrence.

A second look, with a bare loop of the same shape on the EPYC, found the floor. Flat arrays with no stencil, ghosts or operator took
15.5 ns a cell on each of 32 cores, and the real shape 19; Tessel's whole iteration takes 22 to 23. One further idea would move fewer
bytes without changing the recurrence: never store `p` in the first sweep, and update `m` for two iterations at once. That is 56 bytes a
cell, and was worth 6 to 8% in the bare loop. It would have to delay each iteration's statistics of `m` by an iteration, past a branch and
a checkpoint, so it was not built. Prefetching into the first-level cache, in every loop, made `latency` 7% faster and left `grid` alone.

## What failed
A lead marked as fresh the ghosts of every array that it touched, even one that it only read and that the same sweep then
overwrote. That gave wrong answers in programs unlike the main job, and the random programs found it.

## When to send a halo
"As early as possible" was wrong for short halos. The round that follows waits for its slowest worker, and a worker at the edge of its
machine spent some 20 us packing and sending before it joined. It now joins first, and sends while the round travels. On `latency`, as two
simulated machines on the EPYC, the median iteration went from 158 us (151-158) to 141 (135-166) in four alternating runs, and on one machine
from 81 to 77.

Two more guesses were tried in the same runs (9c16463), changed nothing, and were removed (a7707e8): making a machine's leader a worker with
no halo for another machine, and sparing the system calls of workers that wait only on shared memory.
