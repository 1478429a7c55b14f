# The textbook's three passes, and one process

**The problem.** On `grid` the textbook's form takes [1.11 of MPI's time](the-main-job-in-three-spellings.md), for a target of 0.95, and so does the example on one process, for 1.0. Neither had been profiled.

**The answer. Both still miss.** The textbook's passes run at the speed of memory, within 5% of a model in plain C++, and no rearrangement that keeps their bits gained more than 4% in that model. So nothing was built for them.
On one process the only waste that we found was in [choosing a replay's depth](replay.md#the-clock-chose-badly). With that mended it takes 1.08.

Times are from virtual machines of 32 Zen 3 hyperthreads. **Their hosts were disturbed whenever all 32 were busy,** so those figures come from the quietest run, and are single runs. Answers were not checked.

## Where the textbook's iteration goes
32 processes on one machine, without saves, over 400 iterations. The median iteration took 13.6 ms, and the rival's [takes 10.75](replay.md#what-each-gains-by-itself).

| | Bytes a cell, with the matrix | Working, ms | Waiting, ms | GB/s while working | The model, with its waits |
|---|--:|--:|--:|--:|--:|
| Store `p`, and feed `A p` | 26.3 | 3.1 | | 143 | 3.8 |
| Sum `p q`, with its halo and round | 10.3 | 1.7 | 1.9 | 100 | 2.1 |
| Store `m` and `r`, with their round | 42.3 | 5.4 | 1.7 | 131 | 7.1 |
| The histogram | | 0.3 | 0.1 | | |

A triad gets 104 to 114 GB/s; a worker gets more while others wait. Three suspicions were wrong:
- *It saves more than the example.* Five saves and the outputs wrote 3.28 GB, for the example's 3.21.
- *`q` is stored after all.* It is computed twice and never stored, and the kernels' source has nothing to spare.
- *A `Prepare` in its loop stops replays.* It has none, and no replays either, since each of its arrays is needed by another pass. That was true of other loops, and [is mended](replay.md#a-matrix-that-is-first-used-in-the-loop).

## Other arrangements, in the model
[The model](patches/three-passes-model.cpp) has the same tiles and loops, and a barrier after each pass. Milliseconds, as medians of five turns.

| | Bytes a cell | The three passes | In all |
|---|--:|---|--:|
| **As it is:** the second pass takes its slabs backwards | 79 | 3.80, 2.08, 7.11 | **13.0** |
| All forwards | 79 | 3.75, 2.22, 7.54 | 13.5 |
| Each pass turns round; the same with slabs a quarter the size | 79 | 3.50, 2.10, 7.08; 3.74, 2.18, 6.90 | 12.7; 12.8 |
| All but `p` is prefetched past the caches; and each pass turns round | 79 | 3.98, 2.17, 7.34; 3.43, 2.13, 7.09 | 13.5; 12.6 |
| `m` is updated in the next trip's first pass; and each pass turns round | 79 | 6.04, 2.07, 4.35; 6.22, 2.35, 4.66 | 12.5; 13.2 |
| Two copies of `p`, written past the caches, so that `m` takes two steps at once | 75 | 4.54, 2.57, 6.63 | 13.7 |
| `p` is stored only in the last pass, `m` is put off, and `A p` is fed from a compact copy of the cells that rays cross | 70 | 1.18, 3.87, 7.74 | 12.8 |

The last row was our hope, and [the earlier count's](weighted-copies.md#the-textbook-form-on-grid). Its bytes promise 0.89, and it gives 0.98. As with [deep replays](replay.md#without-the-copy), the arithmetic that it adds overlaps the traffic badly; that is our reading, and was not measured.
It would have needed a new pass, a new form of a product's vector, and its restoring. Turning the first pass round would change the order of a product's sums from trip to trip.

In Tessel itself we tried no prefetches, other distances and hints, each direction, and a cell weighing 2 or 8 nonzeros for 4. The host's noise was larger than any of them: the median iteration took 14 to 24 ms, in no steady order.

The target needs about 2.7 ms of the 18.2 that an iteration takes with saves. The passes do not have it. The rival regroups `A (r + beta p)`, which a compiler may not do; the example and the library's `cgls` do.

## One process
Milliseconds an iteration by `perf`, over 100 iterations of the example.

| The loop of `r` | The joint of `m` and `p` | `p` alone | `roughness` | `A r` and `A p` | The transpose | Calls for each block | In all | The rival's sweep |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 17.2 | 6.7 | 2.1 | 5.6 | 6.6 | 5.1 | about 3 | 46.3 | 43.8 |

That run already ended losing trials early. The histogram costs both sides 1.2 ms, and starting and writing cost both 0.55 s. Seconds for the whole command, in turn:

| | | | |
|---|--:|--:|--:|
| MPI | 6.19 | 5.03 | 6.01 |
| Before (dad0b77a) | 6.78 | 5.54 | 6.03 |
| With the mended choice (8cfa2759) | 5.79 | 5.41 | 5.89 |

So it takes **0.98** of its former time in two turns, and 0.85 in the first. MPI took 4.6 to 5.1 s in every other measurement, so only the second turn compares with it: **1.08**, for 1.10.

None of these stood out from the noise. Milliseconds for the median of 16 iterations without replays, in three rounds:

| | |
|---|---|
| As it is, first and in the middle of each round | 62.5, 47.8, 50.2; 51.2, 52.4, 50.4 |
| Prefetches past the caches; to the outer caches | 51.3, 48.5, 62.0; 51.2, 52.3, 51.5 |
| None for the leading stage; none for the streams; 6 KB ahead for 2 | 51.4, 49.7, 51.8; 52.3, 48.7, 56.1; 53.0, 50.8, 50.3 |
| `roughness` takes over the prefetching of `r` | 52.8, 46.7, 54.4 |
| `-mtune=znver3`; `-funroll-loops` | 51.4, 51.4, 48.5; 48.1, 47.3, 52.3 |
| Strips of 4,096, 8,192 and 32,768 elements, for 16,384 | 50.5, 50.5, 53.6; 49.7, 50.7, 61.4; 51.4, 51.5, 62.4 |
| Blocks of 1,024 cells, for 2,048 | 55.4, 57.8, 70.7 |

Only smaller blocks clearly lose, by about twice what the calls cost now. So blocks of 4,096 might gain 3%; they were not tried, since the scatter plans and every other program share that constant. Unrolling is the other lead.
