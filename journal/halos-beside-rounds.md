# A halo beside the round

**Problem.** An iteration of `latency` takes about 170 us on two machines, and its sweep 45. The rest is a chain: the halo of `r`, the seam of `roughness(r)`, and then a round of 11 KB.
We wanted one meeting for two, and faces and states read in place. [Their bound](one-copy-for-a-machine.md#bounds) was 0.86.

**Outcome: 0.90 to 0.95 on two machines, and 0.86 to 0.92 on one.** Reading faces in place lost. No bit changes.

All times are from 32 processes on virtual machines with 32 hardware threads of a Zen 3, without checkpoints. Variants took turns within a run, seven iterations each, and a figure is the median over 100 or more turns.
That is good to about 2%. Every run's history had the same bytes as the others. [patches/faces-in-place.patch](patches/faces-in-place.patch) applies to 79480403, and has the switches, the timeline and the scripts.

## Where an iteration went
Microseconds from its start, on two machines. The marks themselves add a few. The two sets are from different hosts, and the second's sweep is 12 us quicker, so compare only the steps after it.

| Ends | Before: mean | Last worker | After: mean | Last worker |
|---|--:|--:|--:|--:|
| The pass over the rays, and opening the sweep | 14 | 33 | 13 | 27 |
| The sweep | 61 | **95** | 49 | **67** |
| Packing and sending faces | 78 | 120 | 59 | 82 |
| The seam | 101 | 142 | 74 | 123 |
| The rays' sums have come back | 198 | 204 | 133 | 148 |
| The scalars have | 198 | 204 | 146 | 156 |
| Three short passes, and the iteration | 214 | 233 | 157 | 169 |

- **The slowest sweep takes 1.4 to 1.6 times the mean.** On another host each tile's own median was within a tenth of the rest, so this is another worker each time: interrupts, and the core's other thread.
- **A message costs its sender 13 to 17 us** and its receiver 4 or 5, whatever its length up to some KB. On loopback nothing overlaps that.
- **Small steps are 25 to 30 us.** A profile of them is flat: no function of the runtime has 1%. Ten of those us are real work, since every worker has all 688 rays.
- **Every 50th iteration takes 940 to 1,100 us,** for its histogram: 15 to 19 us an iteration, which no median shows.

The threaded prototype has a sweep of 33 us, no small steps, and a histogram that each depth's owner counts from shared keys. That, and not the copying of faces, is most of its lead.

## What was built
1. **A seam waits only for the sides that it reads** (`Halo::await_urgent`). A sum over links reads lower ghosts alone. The other faces are packed, sent and unpacked while their worker waits for the round.
2. **A round's long fields go ahead** (`Team::send_long_fields_ahead`), before the wait for the halo. What follows the seam is then a round of some 200 bytes. It costs one more short message each way, so it is done only for fields of 4 KB or more.
3. **Rounds and halos are errands,** so either goes on during a wait for the other. A lane combines its own slice, where 16 helpers used to hand it theirs, and asks for each worker's states as they are posted.
4. **A long state is written past the caches.** Its readers still hold last time's lines.

| Time over the old way | Two machines, four runs | One machine, two runs |
|---|---|---|
| **1 to 3** | **0.91, 0.94, 0.95, 0.94** | **0.94, 0.94** |
| Without 2 | 0.91, 0.97, 0.96, 0.93 | 0.98, 0.98 |
| Without 1 and 2 | 0.95, 0.95, 0.98, 0.95 | 0.97, 0.98 |
| With 16 helpers | 0.96, 0.95, 0.95, 0.92 | |
| Without the early prefetch | 0.97, 0.99, 0.94, 0.93 | 0.95, 0.93 |
| **With 4** | **0.90, 0.95, 0.94, 0.91** | **0.92, 0.89** |

On a fresh seed and another host, all four took 0.90 twice on two machines, and 0.86 on one. With 8 processes they took 0.97 on two machines and 0.98 on one.
On `skew` the halo's part took 0.99, and on `rays` 1.01 and 1.02; earlier runs of only 20 turns had given 1.04 and 1.05. `grid` was not timed.

Whole runs of 4,000 iterations on that host, which was disturbed, in turn; seconds of solving, and the median iteration in us. Only the medians are steady enough to use.

| Two machines | The old way | All four |
|---|---|---|
| Without checkpoints | 1.25, 1.24, 1.27; 189, 177, 177 | 1.12, 1.05, 1.42; 166, 154, 170 |
| With them | 1.69, 2.22, 1.84; 196, 204, 185 | 1.34, 1.64, 1.19; 177, 173, 166 |

We had expected 0.75. The parts hide one another less than we thought, but get in one another's way: a worker that is sending a lane for 14 us is late for its seam.

## Built, and lost
| Beside 1 to 3 | Two machines | One machine | |
|---|---|---|---|
| **Faces read in place.** Tiles lie in shared memory, a message says only where, and the reader answers when it has copied | 0.98, 0.96, 0.96, 0.94 | 1.00, 0.98 | It loses 3 and 5% on average. We take it that the owner's next sweep must win back each line of its faces |
| **States read in place.** A product's slots lie in shared memory, twice | 0.88, 0.98, 0.95, 0.91 | 0.94, 0.92 | No better than 4, which is far simpler |
| Lanes of 3,800 bytes, for 2,048 | 0.96, 0.95, 0.94, 0.90 | | The same |
| Looking at sockets a sixteenth as often, unless the wait is for another machine | 0.91, 0.96, 0.96, 0.92 | | The same |
| Not yielding for 300 us | 0.90, 0.96, 0.93, 0.91 | 0.94, 0.93 | Perhaps 1%, but a save's threads need those yields |

These were within the noise too, beside all four: lanes that wait for their worker's seam (1.01 and 0.98); writing a lane's result past the caches (1.01 and 0.97);
and prefetching a product's slots while its fetch travels (`rays` 1.00 and 1.03, `skew` 0.98). Each is a line or two, and is not in the patch.

Sending the other faces at the first wait, even the seam's own, took 1.01 and 0.95 of the old time, in two runs where sending them after it took 0.97 and 0.95.

## Why the seam still crosses by itself
The next step's `alpha` needs the seam's sum, so that cannot ride in a later round. If the faces rode in the round's own message, only the upper machine could finish the sum, and the lower would wait for it as now.
Both could compute every seam of the cut, but a tile's seam joins that tile's state *before* the tree does, so they would have to trade all tiles' states, which does not go beyond two machines.
That leaves [`r` computed on ghosts](stealing-chunks.md#not-built-one-meeting-an-iteration), which was not built. Not waiting for the halo at all, with wrong answers, takes 0.94 of today's time. That is 10 us, and a fifth more cells would cost about 9.

## What to do next
- The histogram is the largest single item, a tenth of the time. Of its 1,000 us, finding keys takes a worker 100 and cutting its table 155, though the slowest is done only after 590. The pieces then travel for 400, through a worker of their own machine that merges them.
- Give lanes to workers that have no face on another machine.
- Let the pass over the rays begin when the long fields are back; a ticket now stands for the whole round. That is about 3 us.
