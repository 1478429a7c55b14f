# The table of failures, and why a narrow link was missed

This goes on from [what a loss stands for](what-a-loss-stands-for.md).

## The problem
The table of `bench/failures/goodput.py` had never been shown to hold. A machine with a narrow link was replaced after 9 to 24 s, or not at all, and a silent loss stood for up to 2.5 s where 2.4 are allowed.

## The narrow link
We logged each reading of the gauges. The link halves the speed, but its queue is there for only part of each iteration, and a reading has ten pings. About a third of the readings missed it.

**Our wrong guess** was that this was all. Charging for the misses left one run in two without a swap in 25 s, as before. We then suspected the rule that a round trip must take four times the median one, and nearly relaxed it, which would have put healthy jobs at risk.
But the slowed job made 15.0 iterations a second, and a ping left on every second tick: once in three iterations exactly, so always at the same point of one. All nodes also tick at once, so a ping waited for the other's tick.
We inferred that cause from the rate and from the cure. No run without a swap had the log on.

| Change, each added to the last | Swapped after, in seconds |
|---|---|
| Before | 9.9, 9.9, 11.6, 8.6, 9.4, 8.9, 10.9, 24.4, and once not in 25 |
| Up to three readings between two that show it are charged too, as far as the job was seen to be slow | 9.4, and once not in 25 |
| Pings leave at a point of the tick that moves by the golden ratio | 9.4, 9.4, 8.4, 8.5. Healthy round trips fell from about 1 ms to 0.5 |
| The job saves when the next reading may bring the swap | 9.8, 10.7, 17.2, at twice the load. The swap stood 0.3 to 1.2 s, against 0.3 to 1.8 |

The delay is the same on all machines, so that their noise still coincides. It costs each node five more wakes a second, which we did not time on the main job.

| Not built | Why |
|---|---|
| More pings after a slow one | Copies fill healthy links too, so every large job would pay |
| A large ping | It shows 5 Mbit/s, but not 1 Gb/s among 100. With a wrong MTU it would block the node's connection |
| TCP's own round trip on the workers' sockets | Delayed acknowledgements put the other end's computing into it |

## Repeated iterations
**A cheap save** was due after half a second's iterations, but their count comes with heartbeats, so saves came every 0.9 s. Ticks now tell, and they come every 0.5 s. Such a job syncs nearly twice as often, within the same bounds on cost.

**Young's interval** fell to 2 iterations under `kill-5s`, and the lead with it, so the workers waited for every save of over 66 ms. The interval now grows while the lead that it adds is worth more.

The builds before and after all these changes, side by side at a load of 260 to 550. That load lowered every ratio, so only the differences count.

| | Before | After |
|---|---|---|
| `narrow-link` | 59%, 83%, 71% | 86%, 90%, 89% |
| `power`, seconds stood | 2.4, 2.5, 1.8 | 1.9, 1.5, 1.6 |
| `kill-5s` | 80%, 84%, 86% | 82%, 87%, 88% |

Noticing a silence is as it was. Acting on a lookout's word between ticks would spare 0.1 s, but a late answer could then no longer call it off.

## The table
At 10d7f59f on a quiet EPYC of 32 cores, ten jobs at a time, of which one was `none`. It gave 102% once and 100% five times. All bytes were equal, here and below. The older build was not run there, so it may have met some of these too.

| Failure | Target | Median | Each run | Seconds stood |
|---|--:|--:|---|---|
| kill | 96% | 99% | 101%, 99%, 99% | 0.4, 0.6, 0.6 |
| power | 96% | 98% | 99%, 98%, 98% | 1.6, 1.4, 1.4 |
| power-coordinator | 96% | 97% | 97%, 98%, 97% | 1.5, 1.4, 1.3 |
| freeze | 96% | 98% | 99%, 98%, 97% | 1.6, 1.3, 1.8 |
| kill-5s | 90% | 97% | 97%, 97%, 96% | 0.9, 0.3, 0.9 |
| rack | 90% | 97% | 97%, 97%, 96% | 2.1, 1.9, 2.3 |
| second-loss | 90% | 97% | 97%, 95%, 97% | 1.8, 2.9, 1.3 |
| dead-spares | 90% | 100% | 100%, 100%, 100% | 0, 0, 0 |
| half-speed | 90% | 93% | 94%, 92%, 93% | 0.2, 0.8, 0.2 |
| tenth-speed | 90% | 93% | 93%, 93%, 92% | 5.1, 4.8, 5.8 |
| slow-memory | 90% | 93% | 93%, 94%, 93% | 0.3, 0, 0 |
| flap-freeze | 90% | 97% | 98%, 97%, 97% | 1.3, 1.3, 1.3 |
| flap-link | 90% | 97% | 96%, 97%, 97% | 1.9, 1.3, 1.3 |
| narrow-link | 90% | 93% | 94%, 93%, 93% | 0.6, 1.2, 0.6 |
| oom-killer | 90% | 98% | 98%, 98%, 98% | 0.5, 0.5, 0.5 |
| hung-worker | 75% | 85% | 84%, 85%, 85% | 9.2, 8.7, 8.7 |
| lemon | 75% | 95% | 94%, 95%, 95% | 3.0, 2.6, 2.9 |
| no-spare-resize | 60% | 99% | 99%, 99%, 99% | 0.6, 0, 0 |

The kinds that need mounts ran on a shared host. Its load moved the ratio to the 15 s before so much that two sets disagree. So a third set was compared with an undisturbed twin that ran at the same time, and that is the one to believe. Its target is 90% throughout.

| Failure | Load 60 to 110, at 1f6c67df | Load 60 to 340 | Beside a twin, at 160 to 430 | Its median |
|---|---|---|---|--:|
| none | 99%, 95%, 92% | 111%, 109%, 111% | 98%, 99%, 102% | 99% |
| slow-disk | 89%, 88%, 96% | 100%, 102%, 100% | 89%, 87%, 92% | **89%** |
| stalling-disk | 89%, 95%, 97% | 85%, 85%, 85% | 87%, 92%, 95% | 92% |
| hung-disk | 96%, 95%, 101% | 85%, 86%, 85% | 90%, 90%, 91% | 90% |
| file-server-kill | 107%, 108%, 110% | 96%, 97%, 96% | 99%, 100%, 99% | 99% |
| unmount | 99%, 98%, 99% | 101%, 96%, 97% | 97%, 100%, 101% | 99% |

**`slow-disk` misses, and `hung-disk` has no margin.** A disk is charged only while the workers wait for it, so it is swapped when all 50 iterations are unsaved. That is 1.1 to 1.7 s on top of the 3 s, and of a second that the gauges miss.
Waiting for the save under way would spare most of that for `slow-disk`, and add as much for the other two.

The job is paced by sleep and has little state, so a large job must add the time to copy and load its share.

## Still short
- **A recovery's connections,** with 65 machines, are 2.37, 2.09, 2.02 and 2.11 for each on the 32 cores, for a target of 2. The build before gave 2.68, 2.20 and 2.15.
- **The coordinator's** are 0.55 for each machine, for a target of 0.7, but 0.92 to 1.02 when the host is loaded. We take that for detours round late relays. The other counts are met; a silent machine is given up after 1.11 s.
- **The model** gives 3.2 s for a silent loss, which is 95% only when rounded. On separate machines it overstated a recovery threefold, where a quarter was the aim.
- **Two fresh seeds in about 18,000** fail the simulator's referee, before these changes too, and break no promise. In 77000029 a healthy disk that stalls by chance is named, although the referee counts less than 3 s. In `uneven 65957109` a job says `paused`, and goes on 3 s later while the lost machines are still away.
- `bench/healthy.py` raised one alarm in four jobs at a load of 170 or more: other programs kept a pinned worker from its core 74% of the time. None of the 15 runs of `none` above restarted. The hour of mixed faults was not repeated.
- [A private loop over a slow function](bugs/inner_scalar_loop_is_never_saved.md) is still not saved. Counting the function's trips would not do: the test's loop makes 2e7, and a kernel is declined only beyond 2^32.
