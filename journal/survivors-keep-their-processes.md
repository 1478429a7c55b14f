# Survivors keep their processes

This builds what [an earlier entry](what-is-left-of-a-recovery.md) had argued against, and follows [the keeping of seats](survivors-keep-their-tiles.md).

## The problem
One loss killed every worker. Each was forked again, loaded its whole share from its disk, and made all its connections anew. The spare first copied its share to its own disk, and only then let its workers load it.

## What passes from one epoch to the next
Rolling a running worker back in place would need every step, halo and scatter to be undone from any point. So a worker **unwinds** to its top level, by an exception from its next wait, and restores as a new process would.
All that carries a message is new in each epoch: the board, the shared memory, the endpoint and its secret. Three things pass, each under one rule.

| What | Rule | Otherwise |
|---|---|---|
| The process and its kernels | It has left within 1 s, had no error of its own, has no other thread, and has had its libraries checked. At most two epochs begin from one checkpoint | That worker alone is forked again |
| Operators, sorted entries and dense inputs | Same tiles; a checkpoint that this worker made or loaded; the same version as then; and the seal's hash, taken when it is used | It is loaded. A broken operator is reported as damage, since nothing writes to one |
| TCP connections | Same rank and address, and TCP is not backing off. Each end drops all bytes up to a mark that only the new secret can make | It is dialled again |

A retained form only stands in for pieces that would be loaded, so workers need not agree on what they have, and the protocol did not change.

**Old messages.** A worker is called to an epoch only after it has said, on its one channel, that it has left the last. The simulator runs that rule (`protocol/attendance`) with workers that leave late, talk meanwhile or die,
and finds both bugs that are planted in it. Sockets are not simulated: a seeded test cuts real ones at 200 random places. A mark needs no knowledge of where a frame was cut. Finishing the frame, or exchanging byte counts, would have.

## Where the time went
`rays` with 26 million nonzeros on four simulated machines, one killed, by timestamps in the workers. Milliseconds on a busy host; two recoveries of each build.

| | With processes and operators kept | And the newcomer reads from the holder |
|---|--:|--:|
| Until the workers are called | 10 to 16 | 22 to 32 |
| The newcomer waits for its copy | 91, 92 | 14, 27 |
| It loads its operator | 64, 65 | 91, 107 |
| Scatter plans, on all workers | 7 | 7 |

**Keeping processes alone gains no wall time,** as the earlier entry said: all wait for the newcomer. It spares the survivors' disks and processors, which matters on one host and with many workers to a disk.
The gain had to come from the newcomer.

- **Its workers read optional parts straight from the other holder,** with two requests ahead. Over loopback that is as fast as from the page cache, since unpacking decides. Its disk gets them after the first save, which therefore no longer syncs them.
  The price: they cross the network twice, and until then both of the spare's shares have them on one machine, where one share did before.
- **Survivors hashed before the round that lets the newcomer load,** so 20 to 28 ms were added to its time. Now they hash during it.
- **Survivors cleared 50 MB** that a new process never touches, since freed ranges are cleared when they are used again. That took 15 ms. They are unmapped between epochs.
- **A spare forks its workers beforehand.** We expected nothing, since one fork takes 1 ms. With 32 workers a machine at a load of 90, the medians of 12 recoveries were 92 ms against 38 until all were called, and 321 against 273 until `resumed`.
  They load no library: one that was changed and put back meanwhile would pass the job's check.

## Measured
All on one shared host with a load of 40 to 200 on 32 cores, so **no time here shows a small gain or loss.** All outputs had the undisturbed bytes.

**Counts,** with 65 machines of 2 workers and one killed:

| | Before | Now | Target |
|---|--:|--:|--:|
| Workers started, over those lost | 65 | 1 | 1 |
| Syncs of a survivor | 21 | 8 | 8 |
| New connections for each machine | | 4.7 to 6.1 | 2 |

Of those connections 0.7 are workers', 2 carry copies, and the rest are the nodes' own.

**`bench/failures/table.py`,** `rays` with 26 million nonzeros, a machine killed. Three alternating runs, each the mean of two faults, in seconds. The older build also lacks other changes to the set-up.

| | The first set-up | Until `resumed` | Until the first iteration has ended | That, over the set-up |
|---|---|---|---|---|
| 20388423 | 1.21, 1.34, 2.48 | 0.54, 0.47, 0.57 | 0.58, 0.65, 0.73 | 48%, 49%, 29% |
| e0488497 | 1.72, 2.08, 1.97 | 0.32, 0.49, 0.50 | 0.55, 0.90, 0.96 | 32%, 43%, 49% |

**The aim of a third is met until `resumed`, and missed until the first iteration.** That iteration was slower than before in these runs. The load or the background fetch may be why; we did not find out. It needs a quiet host.

**`bench/failures/goodput.py`,** medians of three, with each run's seconds stood. `none` gave 95 to 102%.

| Failure | Target | At a load of 40 to 110 | At 85 to 200 | Seconds stood in the latter |
|---|--:|--:|--:|---|
| kill | 96% | **95%** | 96% | 1.6, 1.5, 3.2 |
| power | 96% | **90%** | **89%** | 2.4, 3.8, 4.3 |
| power-coordinator | 96% | 99% | **94%** | 4.1, 1.9, 1.7 |
| freeze | 96% | 99% | **94%** | 3.5, 3.0, 3.0 |
| kill-5s | 90% | 93% | **86%** | 6.7, 6.4, 7.8 |
| rack | 90% | **89%** | 90% | 3.8, 3.3, 3.3 |
| second-loss | 90% | **89%** | **89%** | 3.5, 5.6, 3.5 |
| dead-spares | 90% | 108% | 101% | 0, 0, 0 |

The targets allow 2.4 and 6 s. A silent loss is 1.3 s of noticing, 0.2 s of recovery and up to 1.6 s of repeated iterations, so 96% depends on where in an interval it falls. No quicker recovery can change that.
`narrow-link` went from 84% to 97%, but `none` gave 106% beside the latter.

**An hour** (`bench/failures/hour.py --seed 1 --sleep-ms 20`, `rays` with 3 million nonzeros; before spares forked early and narrow links were charged more): 60 faults cost 4% of the speed, and there was no false alarm in either job.

| 122,799 iterations, ms | Median | The slowest 1%: from | Its mean | The slowest |
|---|--:|--:|--:|--:|
| Undisturbed | 27 | 49 | 76 | 477 |
| With the faults | 27 | 51 | 171 | 7,106 |

**The model** gives 2.8 s for a silent loss, or 95% of the speed with one each minute: noticing 1.4, regrouping 0.6, hops and syncs 0.1, restoring 0.3, repeating 0.3.
Of the regrouping, 0.1 s is assumed for calling the workers, from the figures above; it was 0.3 s when all were started again. The model has not been compared with a recovery on separate machines.

## What was not built
| Idea | Why not |
|---|---|
| Keeping scatter plans | They take 7 ms of about 200, and the newcomer must make its own while the others would make theirs. Only saving them would help, and they now hold shared memory |
| Computing during the first save | It would hide at most 50 iterations' time. The manual and the referee promise two copies before a job computes |
| Fetching one share from several machines | Only one machine has it. Spreading the second copy over k partners makes a double loss k times as likely to take both. With the model's disk and link it would spare a third of 0.1 s for one share, and the spare's own disk would still have to store two |
| Keeping the connections for copies | Nothing waits for them, and their closing is how a partner learns that an epoch has ended |
| Fetching during the probe of a silent machine | Survivors take as long to check their two copies, and only two of them know of the probe |

## Wrong guesses and surprises
- **`kill-5s` had not become slower.** Side by side, 0.3.0 kept 94% and its successor 95%. The 87% and 81% were taken at different loads. The ratio follows the host: `dead-spares`, which never stands, gave 108% at one time, and `rack` 89% at another with 3.8 s stood.
  So `goodput.py` now also gives the seconds stood.
- **Restored data had no seal until its first iteration ended.** A test of flipped bits found that, because its library's static variable now outlived the recovery and struck again. Now it is sealed at once.
- **The tests' judges knew a worker's start by its pid,** so they would have been blind to every survivor. They now take each call to an epoch for a birth.
- **A narrow link** was charged a quarter of its cost, and only at times, since few pings meet its queue. It was replaced after 12 and 22 s in two runs. Now the machine with the longest round trip also answers for the speed that the job is seen to lose, up to four times the gauge's estimate.

## Next
[A later entry](what-a-loss-stands-for.md) takes these up.

- **A young job still repeats its set-up,** since the lost tiles' operator is on no disk yet. That is now the largest cost of a recovery, and only storing it sooner would cure it.
- Noticing a silence takes 1.3 s, which is more than all the rest for the typical job.
- A job with a member under way, or with RDMA, has other threads, so its workers are replaced as before.
- The file server is still asked for two things: rank 0 waits up to 1 s for a look at the keys, and libraries are hashed. [The list of inputs](bugs/recovery_grows_with_the_inputs_read.md) is still read.
- Nothing here has run on separate machines.
