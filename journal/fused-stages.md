# One loop for a pipeline's stages

**The problem.** On one process `grid` took 1.16 of MPI's time and `latency` 1.25. The rival does in one loop over a row what our sweep did in five kernels and a pass that zeroed the product's column.
We expected that fusing them would close the gap, and make [replays](replay.md) cheaper at 32 processes.

**The answer.** Fusion is worth a tenth at most on one process, and nothing at 32. The simple part of it has all of that gain, and is built. **Both shapes still lose to MPI on one process.**

Times are from a virtual machine of 32 Zen 3 hyperthreads (AVX2), without checkpoints.

## What a cell costs
Counted in the assembly, as a mean of two trips. The inner loops keep all their sums in registers, and spill nothing.

| | Loads | Stores | Additions | Multiplications |
|---|---|---|---|---|
| `m` and its moments, and `p`; apart | 4 | 2 | 6 | 3 |
| The same in one loop | 2.5 | 1.5 | 6 | 3 |
| `r`, three sums, the search for NaNs, and clearing the column | 9 | 2 | 13 | 6 |
| `roughness(r)` | 4 | 0 | 4 | 3 |
| **Now** | 15.5 | 3.5 | 23 | 12 |
| The rival, by its source | 12 | 4 | about 22 operations, since it fuses multiplications with additions | |

The rule of bits forbids that fusing, and fixes eight lanes. So all stages in one loop have eleven sums of two AVX2 vectors each, for sixteen registers.

## The designs, in a model
[The model](patches/fused-stages-model.cpp) is plain C++ with the same loops, tidier products and no histogram. Nanoseconds a cell for each thread; medians of five runs in turn (seven for the second column).

| | One thread, from memory | One, from the third cache | 32, tiles of `latency` | 32, tiles of `grid` | The same, with replays |
|---|---|---|---|---|---|
| A kernel for each stage | 2.54 | 2.07 | 5.34 | 13.45 | 12.54 |
| Prefetches shared among those kernels | 2.61 | 2.12 | | 13.55 | 12.55 |
| Those kernels, a row at a time | 2.68 | 2.54 | 6.43 | 13.02 | 12.37 |
| All in one loop, with `roughness` a row behind | 2.34 | 2.07 | 4.99 | 13.36 | 12.35 |
| Two loops: the stages that run ahead, and the rest | 2.29 | 2.05 | 5.03 | 12.98 | 12.46 |
| And the kernel clears the column | 2.17 | 1.99 | | 13.14 | 12.40 |

At 32 threads all rows are within the noise: memory is the limit, and a hyperthread fills its sibling's waits. The rival takes 2.65 and 2.15 in the first two columns, with its histogram.
So even the model's best, with real products and the histogram, would only draw level.

A second measurement, on one thread from memory, priced what is built. Three medians of five:

| A kernel for each stage | One loop for those that run ahead | And clearing (**built**) | And `roughness` fused too | All in one loop |
|---|---|---|---|---|
| 2.51, 2.45, 2.52 | 2.34, 2.34, 2.32 | 2.31, 2.19, 2.25 | 2.45, 2.20, 2.18 | 2.34, 2.25, 2.23 |

So the joint gains 0.93 there, clearing 0.97, and further fusion nothing.

## What is built
- **A joint** (`emit/joints.cpp`). Stages that are equally far ahead, and meet only at their own index, get one more kernel that does all their work. It runs on the trips when they all do; ghosts are left to the stage's own kernel.
  Any [deferred update](deferred-updates.md) around an element-wise store gets one.
- **The kernel clears a product's column** as it reads it (`loops/clear_results.cpp`), if it surely runs once at each index.

Milliseconds an iteration on one process, each switched off by itself; three runs in turn, in order. They include the first touch of memory and the outputs, which the rival's do not. All variants gave the same `history`, to the bit.

| | MPI | Before | Both | Without the joint | Without clearing |
|---|---|---|---|---|---|
| `grid`, 25 iterations | 46.2, 44.4, 44.4 | 53.6, 53.6, 52.4 | 61.2, 56.0, 50.4 | 56.0, 55.6, 56.8 | 52.0, 53.6, 54.0 |
| `latency`, 1,500 | 0.565, 0.598, 0.562 | 0.72, 0.75, 0.73 | 0.69, 0.76, 0.69 | 0.69, 0.75, 0.76 | 0.75, 0.75, 0.77 |

**Neither gain shows by itself above this noise.** Together, in a quieter measurement, `grid` took 50.7, 48.3 and 47.7 over 60 iterations, for 51.5, 50.5 and 52.0 before, which is **0.94**; MPI took 45.2, 43.6 and 45.4.
`latency` took 0.83, 0.71 and 0.69, for 0.87, 0.71 and 0.71, which is 0.97; MPI took 0.66, 0.56 and 0.63. At 32 processes `grid` is unchanged without replays: 10.6, 9.7 and 9.75, for 10.4, 9.9 and 9.55.

By `perf`, an iteration of `grid` on one process now has 19.6 ms in the loop of `r`, 7.2 in the joint, 5.4 in `roughness`, 2.5 in `p` alone, and 11.5 in the two products.

## Wrong guesses
- *The stages wait for the second-level cache, so shorter pieces will help.* A row at a time lost a fifth from cache, to the cost of calls.
- *Memory is idle while the other kernels run, so all should prefetch.* That gained nothing, and nor did prefetching to the second level.

## For the next owner
1. `roughness` is not fused with the loop of `r`. It reads the element that has just been stored, so it must run a row behind, and each plane then needs three calls. The model says that it is not worth that.
2. The products are a quarter of the time on one process, at five and six cycles a nonzero.
