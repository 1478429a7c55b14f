# Rounds: one fixed tree, and several ways up it

A long round now crosses between machines [in lanes](crossings.md).

**Problem.** The main job has two rounds an iteration, and on the `latency` shape they take as long as
its arithmetic. Their bits may depend on the tile count alone, and no process may do work in
proportion to the process count.

**The rule.** States combine along one binary tree over tile numbers (`collectives/tree.h`). Anyone
who holds both halves of a node may combine them; otherwise they pass on a forest. So the way can follow
sizes and hardware freely. The tests combine with a function that is not even associative, and expect
the tree's value under every placement.

**One round carries all that waits.** Fields are queued on the team, and whoever needs a result first
starts a round for all of them. A sum that is pending when the sparse library needs its own all-reduce
rides along. On 64 separate machines MPI took 73 ms for four calls and 19 ms for one.

## Inside a machine
Least microseconds a round from `bench/collectives.cpp`, 32 pinned workers on a quiet AMD EPYC VM;
medians of three alternating runs. The losers were switches on a branch, but for the first (1e6acdc).

| Bytes | 8 | 512 | 2,048 |
|---|---|---|---|
| The last to arrive combines; even tables of up to 7 | 2.4 | 11.2 | 17.1 |
| ... tables of 2, aligned with the tree | 2.2 | 3.8 | 13.5 |
| **... tables of 4, aligned** | 2.3 | 3.5 | 10.3 |
| ... tables of 8, aligned | 2.1 | 4.5 | 18.8 |
| ... one table of 32 | 2.8 | 8.9 | 26.1 |
| A butterfly of radix 4, by messages | 8.5 | 13.5 | 27.0 |

Seven was chosen first because a table then fills one cache line. That was the wrong thing to count:
five or six tiles are two or three nodes of the tree, so the top table read 14 or so states, not 6.
In the main job the tables' shapes were within the noise (0.51 to 0.59 s for 4,000 iterations), and the
butterfly took 0.74 s.

From 4 KB, with a core each, every worker instead combines one slice of all the states.
The first version met at the tables before and after, and wrote the slices into one shared
buffer, whose cache lines neighbours then fought over. Now each worker posts its own states and its own
slice, and the others watch those posts. With both changes (b961115), in three alternating runs:

| | Before | After |
|---|---|---|
| 5,600 bytes, us | 18.0 (17.9-23.0) | 14.8 (14.8-15.6) |
| The same as two simulated machines | 46 (45-46) | 37 (33-44) |
| Main job, `latency`, 4,000 iterations, s (six runs) | 0.43 (0.40-0.47) | 0.40 (0.36-0.42) |

*No gain:* prefetching 8 KB to read, or to write, before using shared memory. Between this machine's
chiplets the limit is bandwidth, under 2 GB/s a core when all copy at once, so only fewer bytes help.

## Between machines
The lowest rank of each machine swaps whole forests in a butterfly of radix up to 8: one step for 8
machines, two for 64. Earlier probes on 64 machines found radices 2, 4 and 8 alike (14 ms) and 64 worse
(21 ms). When the forests would cost more than doubling the steps does, which we put at 48 KB a step,
the leaders reduce-scatter and all-gather instead. That figure is an estimate, not a measurement.
From 512 KB all workers take part, in strips of 2 MB; see `keyed-reductions.md` for what that costs.

## Against hand-written MPI
`bench/reductions.py` on the same kind of VM, 32 processes: Tessel's time over its twin's. The aim is
at most 1.1 for each, and 0.9 for the geometric mean.

| Values each | sum | minloc | two smallest | top 16 | moments | longest run | fused | histogram | few buckets | mean |
|---|---|---|---|---|---|---|---|---|---|---|
| 1,000; before, 3 pairs | 0.57 | 0.63 | 0.55 | 0.76 | 0.63 | 0.80 | 0.80 | **1.28** | 0.92 | 0.74 |
| 1,000; now, 5 pairs | 0.57 | 0.60 | 0.55 | 0.81 | 0.64 | 0.75 | 0.76 | 1.05 | 0.92 | 0.72 |
| 1,000,000; before, 3 pairs | **1.13** | 1.05 | **1.13** | 1.10 | 1.01 | **1.17** | **1.23** | 0.93 | **1.56** | **1.13** |
| 1,000,000; now, 2 pairs | 1.06 | 1.03 | 1.07 | 0.96 | 0.98 | 1.03 | 0.95 | 0.78 | 0.64 | **0.93** |
| The same on a busier host, 3 pairs | 0.96 | 1.00 | **1.12** | **1.11** | **1.11** | **1.40** | 0.89 | 0.82 | 0.87 | **1.02** |

"Before" is 4949c07, and "now" has the work for AVX2 of 7cac7b5. In the last row single pairs ranged from 0.66 to 1.40. With a million values
six of the nine run at the memory's speed on both sides, so **the mean of 0.9 is missed**; the limit of 1.1 held in one set and not in the other.
The fused pass gained from testing a sifter's lanes with one instruction, and from transposing in registers. For the histograms see
[keyed-reductions.md](keyed-reductions.md).

Two changes to generated code were needed, measured on one busy core with a million values. A reduction
that one test guards now makes the test inside the producing loop: minloc went from 1,253 to 293 us and
top 16 from 677 to 318. Ordered lanes are filled by transposing, which gained less: longest run went
from 784 to 669 us, where its twin packs 64 signs into a word and takes 300.

## The convergence test is one round, by the kernel's count
`tests/reductions` runs the main job's seven reductions in a network namespace of their own, and reads how many TCP segments carried new data.
At 1,000 processes on 20 simulated machines a trip sent 144.4, and one sum alone 144.2. The butterfly of 20 leaders has 140 messages.

A reduction whose steps can fail used to follow a delivery or a scan with an uncounted collective, to ask whether one had. The flag now rides in the
next round. Two such questions remain, and are counted: after a sliced state whose `combine` itself can fail, and before a large reduction
along dimensions goes straight to its owners.

## A crowded host
With 1,000 workers on 32 cores and 1,000 values each, the fused test took 0.96 to 1.5 ms (ten batches of two runs, on a Xeon in a quiet minute).
Its twin took 2.9 ms there a minute earlier, so the ratio is about 0.4, against an aim of 0.5. **That is not an alternating pair, and the
answers were not compared**: `bench/reductions.py 1000 -n 1000` ran out of time thrice, at 130 to 150 s, twice on hosts that were busy.

The kernel balances threads that keep yielding badly, and a round waits for the fullest core. Pinning the workers evenly (76b9fd6) gave
0.65 to 0.85 ms once they had settled. But one busy loop in another session then made a round 25 ms, against about 2 unpinned, and letting
workers move away did not rescue it. So it was removed (2318d87). Scheduler slices of 100 us gained nothing.

## Not done
On `latency` the second round is 12.5 us of a 95 us iteration, nearly all of it waiting. The whole fused test takes 10 us with its
arithmetic, and a bare sum 3, so a better round could gain a few per cent at most. The histogram went from 4.8% of `grid` to 2.3%, and from 8.2% of
`latency` to 6.7%, in single profiles. There nearly every key of a tile is distinct, so hashing them is wasted, but pieces would have to allow repeats.
