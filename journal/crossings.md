# What crosses between machines in an iteration

**Problem.** The main job is timed as two simulated machines of 16 workers, against MPI in shared memory. The second machine cost `latency` about
60 microseconds of 180, and `rays` up to 1.1 ms of 6.6. We wanted one crossing a round.

All times are from 32 workers on Zen 3 virtual machines that ran nothing else of ours, without checkpoints. Variants were temporary switches in one build, run in turn, and never
reached the main branch. Three of the four hosts were disturbed by their other tenants; from those come only counts, the time that workers were busy, and what gained nothing. No bit changed, except where it says so.

## The trace
Each worker stamped every step, wait and send. Stamping itself adds about a fifth on `latency`. The floors are 11 us for a loopback crossing and 1.4 for a barrier.

| Dependent crossings, before | Messages, both ways | KB | Hops in shared memory | Busiest sender, us |
|---|---|---|---|---|
| `latency`: the halo of `r` | 24, up to 3 from a worker | 86 | 0 | 49 |
| then the round, with `A r` and `A p` | 2 | 22 | 3 | 17, and the leader copies the state four times |
| `skew` in one sweep: the fetch of `w` and `u` | 32 | 1,601 | 1 | 51 |
| then the halo, and beside it the sums | 20, and 32 | 268, and 1,601 | 1 | 107, and 54 |
| then the round | 2 | 1 | 4 | 14 |
| `rays`: the fetch of `p` | 24 | 1,308 | 1 | 69 |
| then `u`, and the sums of the transpose | 24 each | 1,232, and 1,308 | 1 each | 59 |
| then two rounds, the second beside the halo | 2 each | 1 | 4 each | 18 |
| `grid`: the fetch; the halo beside the sums; the round | 24 for the halo, 2 for the sums | 1,221, and 137 | | 233 for the halo |

A message is a hash, a `sendmsg`, an `epoll_wait`, a `readv`, one copy out of the reader's scratch and a second hash. Each element already crossed once.

**On loopback a crossing is the sender's processor time,** 15 to 20 us for anything up to a few KB, since the sender also runs the receiver's TCP. So overlapping it with computing gains nothing here.
And each phase ends when its slowest worker has done its own work. What helps is less work for that worker, and sends spread over many.

**`latency` cannot have one crossing while the bits stay.** The round carries `roughness(r)`, whose terms at a tile's edge need the halo of the new `r`. The prototype priced one crossing, but did not compute with it.
It would take computing `r` on ghosts too, with the ghost cells' nonzeros, which is for the compiler.

## What was built, each by itself
| `latency`, us an iteration; five runs each | Median iteration | Mean |
|---|---|---|
| None of the three below | 181 (181-211) | 261 (218-270) |
| All but bundles | 177 (170-185) | 253 (232-274) |
| All but lanes | 170 (170-177) | 221 (204-281) |
| **All, with 4 lanes** | 166 (166-170) | 222 (192-269) |
| All, with 16 lanes | 166 (158-185) | 206 (194-237) |
| The same, with Reno for BBR | 166 (158-170) | 216 (186-256) |

**Bundles.** Inside `Endpoint::send_together`, a worker's short messages for one machine leave as one, and a recipient hands the rest on in shared memory. The halo is 13 messages for 24, and its busiest sender takes 21 us for 49.
We did not gather a whole machine's halo into one message: by arithmetic, one worker would read 43 KB from other cores and send it in about 55 us. Where packets are dear that may still win, and it is not measured.

**Lanes.** A long round is cut, and several seats each trade a part. We expected 25 us from sixteen, which saves a hop, and got 4, as from four. So a lane is 2 KB at least.

**Errands.** A scatter's hops now advance in any wait, so the two reduces of `rays` no longer wait for each other before they are packed. `rays` took 5,661 us (5,554-6,278) for 5,898 (5,688-6,170), which three runs do not resolve,
and `skew` 4,452 for 4,459. The gain should be on many machines, where a reduce's later hops used to begin only in `finish`; that is not measured.
Rounds were not made errands, because no plan has anything between a round's start and its end but the start of a halo.

**Moves.** We had thought these loops finished. Lists are now 16 bits where they can be, 16-byte elements pass the caches by, one fence serves a group of moves, a cold target is prefetched and a warm source is not.

| Median iteration, us; three runs each | `rays` | `skew` in one sweep |
|---|---|---|
| Before | 6,157 (5,303-6,880) | 4,940 (4,825-5,182) |
| All but the 16-byte stores | | 4,697 (4,452-4,814) |
| **All** | 5,661 (5,554-6,278) | 4,452 (4,331-4,579) |

On `rays` a worker was busy for 234 us putting (279 before), 385 taking (555), 157 packing (232) and 337 in the sweep that adds up (371). The other four changes could not be told apart.

**The histogram.** Counts combine to the same bits in any order, so between stages they are merged in one pass and not along the tree: 68 us for 197. A histogram still keeps a worker busy for about 400 us, where it was 530:
50 to find keys, 100 to sort them, 45 for messages in the machine, 70 to merge, 55 to send, 35 to total and 35 for the sweep over the buckets. All of it runs on cold caches.

## Together, with checkpoints
With [the new way of waiting](giving-way.md) too, on a fifth host, which was somewhat disturbed. The builds before and after ran in turn, and wrote the same bytes. Times are us an iteration.

| | `latency` | `skew` | `skew` in one sweep | `rays` | `grid` |
|---|---|---|---|---|---|
| Iterations; pairs | 4,000; 5 | 200; 3 | 200; 3 | 150; 3 | 150; 2 |
| Median iteration, before | 181 (177-223) | 3,689 (3,503-3,808) | 4,824 (4,691-5,067) | 6,516 (6,056-6,546) | 11,580, 11,863 |
| after | 158 (154-170) | 3,809 (3,385-3,973) | 4,680 (4,470-4,935) | 6,042 (5,921-6,058) | 11,843, 13,541 |
| Mean, before | 290 (276-310) | 4,218 (4,049-4,276) | 5,672 (5,186-5,796) | 7,148 (6,608-7,160) | 15,379, 18,392 |
| after | 270 (259-290) | 4,289 (3,991-4,316) | 5,334 (4,994-5,462) | 6,443 (6,430-6,715) | 16,434, 15,795 |
| After over before | 0.93 | 1.02 | 0.94 | 0.90 | not resolved |

**We had hoped for 0.79 on both `latency` and `rays`, and missed.** On `latency` the saves are now about 110 us of the 270.

## What gained nothing, or was not built
- Prefetching a message that is read in order, or the next move's; ordinary stores into messages for the network; polling sockets an eighth as often.
- Fetching in place from the owners. [It was built and lost](what-checkpoints-cost.md#the-second-machine), and we did not build it again. The prototype's gain also needs tiles to keep `p` in their slots, which is for the compiler.
- Slots in the order of their roots cut taking to 221 us and packing to 98, but the iteration took 6,153 us for 5,661. It also changes bits, since a row is summed in the order of its slots.
- Adding up what has come while the slowest worker still computes. That worker is an owner too, and has all its own adding left, so nothing would end sooner.
- Sending `A r` and `A p` beside the halo, and only scalars after it. It might gain 30 us, for a second round in every iteration.

**Left.** `A * w * u` fetches both factors, though `w` changes once in 200 iterations. Fetching it only then would halve that crossing on `skew`.
