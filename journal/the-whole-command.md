# A model of the whole command

**Problem.** The projection to 2,000 machines said 80 to 105 s, and counted only iterations and saves. A review then counted four million calls to the file server, and a start through one thread.
No run that we can make shows those: 32 cores hide them, and virtual machines have no shared file system. So the measure had to come first.

## Options
| | |
|---|---|
| Fit costs to runs on separate machines (`bench/scaling.py`, now deleted) | It fitted the virtual machines' tunnels, was optimistic by up to 1.7 beyond its data, and could not follow a change to the code without new runs |
| `max(C, N) + min(C, N) / 4 + H` | Within 4% on 96 machines, but the quarter is a guess at overlap, which is one of the things that we want to improve |
| Scale up a tiny run's traced messages | Halos come out 70% too large, since small tiles are mostly surface |
| **Count the build, and replay the real layout** | Chosen: `bench/whole_job/predict.py`. Counts do not drift on a busy host, and each change to the code moves its own term |

## What it does
- **Files.** The main job runs under `strace` as 2 workers on 2 machines, 10 on 2, and 10 on 10. The differences are the requests for each further worker and each further machine.
  The files lie four folders deep on the supposed server, since every folder of a path is asked about.
- **The coordinator.** Its main thread's processor time, less the median node's, on 64 machines: at the start, after a kill, and after its own death. Silence is timed.
- **An iteration.** `count_balance` lays out the full-size grid with the product's own code, and cuts the halo with the product's own `cut_into_instalments`.
  The routes of the sums and of the round are written again in `traffic.h` and `iteration.py`, so a change to those must be made there too.
- **Saves** follow the bound of [the disk](the-disk.md), for the machine with the most cells.

It leaves out crowded switches, the copies' share of the links, the slowest disk, a message's processor time, and the job's directory (a few files for each machine).
Its options are guesses: 0.3 s to start workers, 1 ms a sync, 6 ms a histogram. The nodes' noise and the bytes swept for a cell are options too, and not counted.

## The check
All constants were fixed before the first comparison, and none was changed after it. `capped_links.py` runs 0.3.0 in namespaces with `tbf` on both ends of each link. One run each, answers checked, at a load of 70 to 85 on 32 cores:

| Machines × workers | Grid | Link, Mb/s | No cap, ms | Modelled | Measured | Ratio |
|---|---|--:|--:|--:|--:|--:|
| 4 × 2 | 128³ | 20 | 17 | 108 | 107 | 1.01 |
| 16 × 1 | 160³ | 20 | 20 | 149 | 190 | 0.78 |
| 64 × 1 | 200³ | 20 | 37 | 157 | 155 | 1.02 |

That tests the bytes and the order of the messages. It does not test latency, since this kernel has no `netem`, nor any term but the iteration.
The first two rows had a queue of 8 MB on each link. With that, 64 machines twice lost one to silence, presumably as heartbeats waited in it, so the script now queues half a second.
The coordinator's processor time is no true count: it was 3.0 ms for each machine at a load of 15, and 6.2 at 90.
An independent prototype of the replay gave 6.8 ms and a weak efficiency of 66% for 0.3.0, where this gives 6.7 and 65%.

**A wrong guess.** We had reckoned that 12% of a halo leaves while the sweep runs, from the mean face of 37 KB against the 48 KB that an instalment needs. The real cuts give 40%, since many faces are far above the mean.

## Each term's distance from its limit
Modelled seconds on 2,000 machines. The target is 60, and **is missed**. The last column of counts was taken at a load of about 150, which inflates the coordinator's time.

| Term | 0.3.0 | With [the work on files](one-client-a-machine.md) | At 20ef98c1, with the halo of 6bc21143 | Limit |
|---|--:|--:|--:|--:|
| Start | 7.3 to 13.8 | 9.7 | 3.7 | 1.0 |
| Opens | 150.1 | 6.6 | 6.6 | 0 |
| Reading | 3.4 | 1.3 | 1.3 | 1.0 |
| Iterations | 54.8 | 54.8 | 52.2 | 30.1 |
| Saves | 12.8 | 12.8 | 15.4 | 0 |
| Writing | 6.4 | 3.3 | 3.3 | 3.2 |
| **In all** | **235 to 241** | **88.5** | **82.5** | **35.4** |
| A recovery from silence | 6.5 | 7.4 | 4.0 | 0.7 |
| Weak efficiency | 65% | 65% | 69% | |

With the files directly under the server's root, 0.3.0's opens come to 81 s and its whole to 169.

**The disk decides now.** A save takes the fullest machine 208 ms, which holds an iteration to 8.3 ms however fast it computes: the 2.6 s that the earlier halo gained went straight into waiting for saves.
So fewer bytes in a save come next, and only then the nodes' noise and the busiest station. For 60 s, with the other terms as they are, a save must take under 138 ms and an iteration under 5.5.

## The second round
The target of 60 s **is still missed.** The model now also counts the job's directory, `access` and renames, which adds 1.7 s to the start, and times the coordinator on 200 machines.

| Term | Before | Now | Limit | What moved it |
|---|--:|--:|--:|---|
| Start | 3.7 | 4.8 | 1.0 | 3.1 as it was counted before. See [starting thousands](starting-thousands.md#the-second-round) |
| Opens | 6.6 | 0.8 | 0 | [One open for each machine](one-client-a-machine.md#the-second-round) |
| Reading | 1.3 | 1.2 | 1.0 | |
| Iterations | 52.2 | 43.9 | 30.1 | The nodes take their gauges at the same moment, which is assumed and not counted; the stations' load |
| Saves | 15.4 | 18.0 | 0 | 373 MB in 191 ms. All that the iteration gains comes back here |
| Writing | 3.3 | 3.3 | 3.2 | |
| **In all** | **82.5** | **72.2** | **35.4** | |

The disk holds the iterations and saves together to 62 s. So 60 s needs a save of 150 ms or less, whatever else is done.

**A trap.** The first command of a program reads the inputs a little more, presumably to try its reductions' laws. That made a further worker seem to save nine requests, and the opens came to -11 s. A first run is now thrown away.
`scale_counts.py files` has the same bias.

## The third round
The target of 60 s **is still missed, and only the saves can now decide it:** the other terms come to 52 s, and the disk holds iterations and saves together to 62.

| Term | Before | Now | Limit | What moved it |
|---|--:|--:|--:|---|
| Start | 5.0 | 3.3 | 1.0 | [Ushers](starting-thousands.md#the-third-round): 1.1 s of the coordinator's, and 0.5 of requests |
| Opens, reading, writing | 5.4 | 5.4 | 4.2 | |
| Iterations | 43.9 | 43.1 | 30.1 | The nodes tick in step |
| Saves | 17.6 | 18.5 | 0 | They take back what the iterations gain |
| **In all** | **72.0** | **70.3** | **35.4** | |

**The nodes' noise is now measured** (`noise.py`), where we had assumed 0.4 ms once a second. Beside 32 sleeping workers a node took 4 to 5 ms a second, in some 36 stretches of up to 0.5 ms at moments of its own. Among 2,000 machines every iteration would meet the longest.
A node now ticks at whole tenths of the clock's seconds. About 3 ms a second then fall in step, and 13 stretches a second do not: mostly under 0.1 ms, the longest 0.16. We did not find what those are. Weak efficiency is 85% on Ethernet and 91% on InfiniBand.

**What the next owner should do.** Of an iteration's 1.5 ms over its limit, 0.5 are the rays' four hops, which no sweep overlaps; 0.4 [uneven work](lodging-heavy-lines.md#the-two-targets-pull-apart); 0.2 the round; and 0.2 the halo's last part.
The model still assumes 64 bytes a cell, which the present sweep undercuts. Time it on a machine of the assumed kind before lowering it.

## The fourth round
The target of 60 s **is missed, at 65.** The build that had given 70.3 gave 68.0 when counted again, with 3 syncs a save and 372 MB. We did not trace that difference, and it is no gain of this round.

| Term | Before | Now | Limit | What stands between |
|---|--:|--:|--:|---|
| Start | 3.3 | 3.3 | 1.0 | 1.1 s of requests, 0.8 of the coordinator's time, and 0.3 to start workers |
| Opens | 0.8 | 0.8 | 0 | 20 requests for each machine |
| Reading | 1.3 | 1.3 | 1.0 | Inputs are read 1.17 times |
| Iterations | 43.9 | 44.8 | 30.1 | As in the third round. Nearly all that is gained here returns as waiting for saves |
| Saves | 15.4 | 11.2 | 0 | [Alternating intervals and prefix codes](the-large-save.md#the-second-round). The disk needs 54 s in all, and 49 at the floor of 118 bits a cell |
| Writing | 3.3 | 3.3 | 3.2 | |
| **In all** | **68.0** | **64.7** | **35.4** | |

That is 7ad0f636, counted at a load of 40 to 430, which inflates the nodes' noise; db5a67fa gave 64.3 at a load of 90. Weak efficiency was 81% and 84% on Ethernet, and with the earlier counts 89% on InfiniBand (target 90).
The limit of 35 s ignores the disk. With two synced copies of whole states on this one, it is about 49: the floor's bytes, spread evenly, and the other limits.

**Errors of the model that were left in it,** since mending them would be no gain. It prices every cell as in a small job, with 8% of its cells on faces and 14% under rays. The fullest machine has 13% and 1%, so the model overstates a save by about 3%, or 1.6 s.
It also adds the histograms' 1 s, which would fall into waits for the disk. Against those, it has no slowest disk, and no time for a save's reports to pass along the tree.

## On separate machines
**The question,** written before any machine was borrowed. Does the model predict the full-size job within a quarter: its placing, an iteration, a save, and a recovery from a kill and from silence?
One host cannot hold 2e10 cells. They need 96 machines of 16 GB, and a spare. Surviving workers, relays and lodging have not run at that size either.

**The rules, fixed with it.** `bench/machines.py probes:all:1000000000:1` measures each machine's memory, link, hop, disk and sync, with no part of Tessel. The model takes the slowest machine's figure for each, and keeps its other options.
Two terms were added first, since they cannot matter at 25 Gb/s and must here: a save's half that crosses the link, and the 16 bytes a nonzero that placing sends to the fullest machine. We knew [an older build's times](across-machines.md#the-full-size) on such machines.

| Compared | The model's | The run's |
|---|---|---|
| Set-up | Placing, within `reading`. The job builds its matrix, so no file is read | The profile's `prepare` steps |
| An iteration | The replay | The median |
| A save | The fullest machine's | From reaching the iteration to its `saved` event; the median of all but the first |
| A recovery | All terms but `repeating`, and for a kill also without `noticing` | From the fault to `resumed` |

**The prediction,** written before the job's times were seen. The slowest machine had memory at 22.9 GB/s, a link of 56.5 MB/s, a hop of 5.9 ms, a disk of 1.4 GB/s and syncs of 0.36 ms.
So placing takes 69.6 s, an iteration 0.894 s, a save 67 s, and a recovery 182 s, or 183 from silence.

**The answer is no: the model is too pessimistic there, and only an iteration comes near a quarter.** One calm run of 130 iterations, and one in which a machine was cut off at iteration 67 and another killed after the recovery. The build was 8190d298.

| Seconds | Predicted | Measured | Ratio | Afterwards, with the median link |
|---|--:|--:|--:|--:|
| Placing | 69.6 | 38.9 | 1.8 | 31 |
| An iteration | 0.894 | 0.772 calm, 0.694 in the other | 1.16, 1.29 | |
| A save | 67 | 59 and 48 calm; 39, 35 and 40 | 1.7 | 26 |
| A recovery from silence | 183 | 53, of which 5.0 to notice | 3.5 | 76 |
| From a kill | 182 | 62 | 2.9 | 75 |

The exact sums were right, and the two runs printed the same 17 digits and the same weighted sum of the model's cells. So surviving workers, relays and lodging work at this size.
- **One probe decided three terms.** The slowest link had 57 MB/s, the tenth slowest 112 and the median 146. A link here is processor time in a tunnel, and varies by the minute. The last column is no prediction, and it shows that no one figure fits all three.
- **The model recovers the fullest machine,** with five times the mean operator, over the slowest link. We lost two ordinary ones. That is a bound, and should have been compared as one.
- **Silence took 5 s to notice, and not 1.4,** because a probe's patience is a quarter of the last set-up. The model now has that rule.
- The spare was twice named for its busy disk while it fetched its copies, and twelve namings for processor or network came mostly while the tunnels were busy. None led to a swap.

This took 108 core-hours. A first cluster, of 26, was given back unused: we had put the build where it could not be copied from.
