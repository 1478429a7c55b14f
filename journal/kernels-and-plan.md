# Kernels, a plan, and sweeps made of stages

## The problem
Three things pull against one another. The main job is bound by memory, so an iteration must touch each grid array as
seldom as the hand-written solver does: 64 bytes a cell. What to do with an operator is known only once its nonzeros
are counted, but kernels are built before that and cached. And a job must be able to stop at the end of any iteration,
even inside nested calls, and go on in another process.

## Options
These were argued from the design's measurements, and only the last was built.

| Option | Why not, or why |
|---|---|
| Generate one C++ program that calls a runtime library | A checkpoint would have to capture a C++ stack. `explain` and the profile would need a second description of the program. |
| Interpret array operations one by one, as NumPy does | The main job's iteration is nine reductions and five updates. PETSc works that way, and is 4 to 5 times slower than the rival. |
| Generate each fused loop with its sparse code inside | One copy of every loop for each sparse format and placement, since those are chosen at run time. The design measured 1.4 to 2.6 s for 600 lines. |
| **A plan of steps; a sweep is a list of stages that take turns on blocks** | Chosen. |

## What was chosen
The plan is data, and every scalar lives in one block of bytes, so a checkpoint is a step number, those bytes and the
live arrays. Even scalar code is generated C++: the runtime evaluates no expression, and there is one meaning to keep.

A sweep cuts each tile into blocks of at most 2,048 elements. Stages hand one another *columns*, one block long, which
stay in the L1 cache. So the sparse library takes `p` and gives back its share of `q` while the block is in cache, just
as the rival's hand-fused loops do, yet generated code knows no format. The same seam serves keyed reductions, scans and
ordered reductions: they see columns, and a table of a reduction's steps.

## Numbers
- The main job compiles in 0.5 s from a cold cache (1.7 s of processor time, in parallel), against a target of 5 s.
- The price of columns is one store and one load in L1 for each value. On `grid` (32 processes, AMD EPYC) the two sweeps
  ran at 118 and 117 GB/s of useful bytes on the average process, where the yardstick's triad reached 121.
- Blocks of 512 elements made no difference on `grid` (1.33-1.42 s against 1.35-1.42 s for 100 iterations) and cost
  `latency` a third (0.34 s against 0.24-0.25 s for 2,000).

## Wrong guesses
- Bounds checks were meant to be noted in a flag, so that their loops would still vectorise. GCC 12 refused as soon as an
  index had two checks. It accepts one update of the flag for each index, so each index now has a flag of its own.
- `-ffp-contract=off` was thought to be enough to forbid fused multiply-adds. GCC 12 still forms `vfmaddsub` for complex
  products; random programs found it, and `kernel::multiply` now has a barrier.
