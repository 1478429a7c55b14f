# Rounds: one fixed tree, and several ways up it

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
| 1,000 | 0.65 | 0.65 | 0.59 | 0.88 | 0.70 | 0.87 | 0.80 | **1.20** | **1.19** | 0.81 |
| 1,000,000 | 0.93 | 1.05 | 1.05 | 0.99 | 0.91 | 1.07 | **1.22** | 0.77 | **1.82** | **1.06** |

With a million values both sides run at the memory's speed, so 0.9 is out of reach. The misses there
are reductions that take their inputs from columns: memory is not being read while they work.

Two changes to generated code were needed, measured on one busy core with a million values. A reduction
that one test guards now makes the test inside the producing loop: minloc went from 1,253 to 293 us and
top 16 from 677 to 318. Ordered lanes are filled by transposing, which gained less: longest run went
from 784 to 669 us, where its twin packs 64 signs into a word and takes 300.

## Open: a crowded host
With 1,000 workers on 32 quiet cores an 8-byte round takes 1.6 to 1.9 ms, and a butterfly took 1.2 ms
in one run. That is far more than it should be: 31 workers on one core need 80 us, with one yield each.
On four busy cores 125 workers yielded 6 to 11 times a round, and 3 to 4 times with scheduler slices of
100 us (`sched_setattr`), so try that on a quiet machine. The fused test has not been timed beside its
twin at this size; one attempt at the pair ran out of time after 130 s.
