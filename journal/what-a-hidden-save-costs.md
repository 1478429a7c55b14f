# What a hidden save costs, and the last few percent of `rays`

**Problem.** With checkpoints `skew` took 3.6 to 3.8 ms an iteration, and without them 3.0. That is 14 ms or more for each save of 45 MB, whose threads use only 52 ms of processor time, or 1.6 for each core.

All times are from 32 processes on Zen 3 EPYC virtual machines, as two simulated machines. Answers were not checked, but variants that should change no bit wrote the same history.
Runs differ by a tenth, so where it was possible the variants took turns within one run: every 4 iterations, or every pass.

## Where it went
We subtracted a usual iteration from each one after a snapshot, and took the median over the saves. Milliseconds:

| Iterations after the snapshot | 1 | 2 | 3 | 4-5 | 6-8 | 9-14 | 15-24 |
|---|---|---|---|---|---|---|---|
| `skew` | **9.3** | 0.4 | 0.3 | 0.5 | 1.5 | 0.5 | 1.0 |
| `grid` | **27.7** | 0.9 | 0.9 | 1.9 | 2.6 | 7.2 | 6.4 |
| `rays` | 1.4 | 0.7 | 0.2 | 0.3 | 0.2 | 0.7 | 0.5 |
| `latency` | 1.0 | 0 | 0 | 0 | 0 | 0.1 | 0.7 |

On `skew` the mean worker is busy for 3 of those 9 ms. Two things make the rest:
- In the median save some tile spent 6.4 ms [searching for a prediction](related-arrays.md), in vain. Each tile backed off by its own bytes, so they took turns.
- The tile with most cells has three times the mean. It needs 4.2 ms, and the node's threads take 2 more from its core.

We had first blamed the hypervisor's disk thread. But stolen time rose by only 3 ms a save.

## What was kept
| | By itself |
|---|---|
| Tiles that keep failing search at the same saves | The longest search of the median save takes 1.0 ms for 6.4. **But the first iteration still takes 8.7 to 9.8 ms more,** since the largest tile is as slow |
| The prediction's sums stay in registers, and a block with few wide words is packed once | 13.2 and 15.5 ns a cell for 20.7, in a small program with 32 threads; 7.8 to 12.0 for 21.7 on one thread of a busy Zen 5 |
| The fit uses the widest vectors | Not resolved: 0.49 ms for 0.46, on a disturbed host |
| For a few iterations after a snapshot, [a lost core is not blamed on strangers](giving-way.md) | A save of `skew` cost 14.9 ms for 19.1, and 19.6 for 26.6. `grid` and `latency` were level. That host was disturbed |
| Listed elements move eight at a time, with no prefetching | `rays` 0.98 (0.97-1.00) and `skew` 0.99 (0.97-1.01), five runs each; `latency` 1.01 |
| Slots are cleared before the wait for a fetch | `skew` 0.99 in each of three runs; `rays` 0.97 (0.96-1.03) |

## What lost
The switches are in commit b6b6812c, and the clusters in 93c1715a.

| Tried | Outcome |
|---|---|
| Never being wary, as a bound | `grid` 0.94 to 0.97; `skew` 0.95 and 1.03 |
| Workers sleep in the first iteration after a snapshot, so that the node's threads find idle cores | A save of `skew` cost 25 to 45 ms for 15 to 20, on the disturbed host |
| Workers always sleep after 0.3 ms | `skew` 1.23 |
| The node's threads at nice 19, or `SCHED_IDLE` | The first iteration of `skew` took 1 ms less, and a save of `latency` 15 ms for 6 |
| A thread that sends keeps off its worker's core | That iteration took 7.9 to 8.6 ms more on `skew`, and 1.5 for 1.1 on `latency` |
| No predictions | It took 5.6 to 7.3 on `skew`, and whole runs were level. `grid` needs them |
| Slices of 0.1 ms for them, with and without `SCHED_BATCH` | Level |
| A waiting worker polls 3 to 25 times less often, to leave its core to the other hyperthread | `rays` 0.98 and 0.99; `skew` 0.98 and 1.02; `latency` 1.01 |
| `grid`: the histogram's counts are prefetched | Its iteration took 11.1 and 11.3 ms more than another, for 12.2. Counting is 5 of those, at 9 ns a cell |
| With 2 to 8 tiles a worker, every second sweep takes them backwards. This prices [sweeping to and fro](fine-blocks.md#what-lost) | Workers were busy for 0.98 of the time on `grid` and `skew`, where the model had promised a tenth less. The extra tiles cost 4 to 55% |
| `rays`: every second product takes its sixteenths backwards | 1.00 (0.98-1.02) |
| `rays`: clusters get equal work, with a slot worth 4 nonzeros. They have 64,000 to 111,000 slots | 0.97, 1.02 and 1.02 on three seeds, five runs each |

Better clusters, by counts in NumPy, in millions of slots: the boxes that we use 2.10; cut along principal axes 2.24; second moments 2.14; a row's length as a feature 2.66.
Seven rounds of moving each row to the tile that has most of its cells gave 1.67 to 1.84, and 5% of imbalance. Each round costs 32 products, for about 4% of an iteration in the end, so it was not built.

## What stands in the way of `rays`
On one machine, in turn with the prototype in plain C++. Milliseconds for the mean worker, and in brackets for the slowest:

| | Fetching | Both products | Packing |
|---|---|---|---|
| Tessel | 0.57 (0.97) | 2.69 (3.15) | 0.17 |
| The prototype | 0.39 | 2.53 (2.97) | 0.14 |

The products are within 6% of it, and run at the speed of memory. Keeping `p` in the slots would gain at most the 0.2 ms of the first column, or 4%, and is not built.
A quarter of the time is waiting. On a quiet host one tile of `skew` differs by 15% from run to run, more than the tiles differ from one another.
