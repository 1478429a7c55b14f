# Finding the machine that holds a job back

## The problem
On separate machines one slow disk took a job from 142 iterations a second to 5.5, while the progress line said 21 to 31, and nothing named the machine. Among 2,000 machines one is always slow.

## Which machine
| Way | Verdict |
|---|---|
| Whom do the workers wait for? | Not built. It names the machine with the heaviest tiles as readily as a sick one, and a spare given those tiles would be named next |
| Is the job slower than it was? | Not built. It misses a machine that was slow from the start, and programs have phases |
| **Gauges that do not depend on the share of the work, against the median machine** | Chosen. It also says *what* is slow. It misses what has no gauge: slow memory, a narrow link, RDMA |

Each gauge was wrong at first in some way.
- **Processor.** The time that a worker spends in the run queue also counts its own siblings, so a crowded machine with heavy tiles would look sick. It now counts only as far as other programs have run on those cores.
  Nodes on the same cores are not compared at all, since moving ranks among them cures nothing.
- **Disk.** With 5 s of evidence, a few of a million simulated schedules swapped out a healthy machine whose disk had stalled for about 3 s, which a window of 3 s smears into 5. It is now 8 s.
  The same schedules showed that a slow machine must rank *above* one that is suspected of a broken link, or the swap brings back the machine that stops the job.
- **Loss** took three tries on real machines, at 1% loss:

  | Counted, for each 100,000 segments sent | The lossy machine | Healthy ones | Outcome |
  |---|---|---|---|
  | Segments sent again | 80-130 | up to 215 | Missed. Healthy ones resend what was only late |
  | The same, less those that the receiver already had | 87 | up to 148, in bursts | **A healthy machine was swapped out** |
  | Losses that took a timer to notice | 38-55 | at most 2 | Kept; the limit is 10 |

## When to swap
A swap costs a restart, which is timed in each epoch, and the iterations since the last save. It is made when the straggler has wasted that much (ski rental), unless the job will end first.
If another straggler shows at once, the price doubles, so a symptom that follows the tiles costs a logarithmic number of restarts. A slow *coordinator* resigns, because every save passes through it even if it is a spare.

## Measured
The main job's `grid` at 128^3: 12 processes on 6 two-core virtual machines with 3 spares, one run of each condition. An undisturbed twin ran beside it on 9 other machines, gave the same bytes, and kept its machines.
Speeds drift: in the first run the twin itself fell from 64 iterations a second to 50-57.

| On one machine | Iterations a second before | While slow | Computing again after | Then | The twin then |
|---|---|---|---|---|---|
| Two programs that spin | 62 | 56 | 12 s | 54 | 51 |
| 20 ms of delay, on the coordinator's | 54 | 20 | 13 s | 51 | 56 |
| Disk at 2 MiB/s | 51 | under 10 | 11 s | 47 | 55 |
| 1% loss (a later run) | 57 | 20 | 11 s | 52 | 69, as before |
| An idle spare: that disk, at 20 operations a second | 56 | 58 | | | |
| An idle spare: 500 ms of delay | 56 | 57 | | | |

That run also priced a stall, at 0.16 s; the rule had assumed 0.05, and now takes 0.1.
The job came back to 87-94% of its own speed before, each time on a different spare. The spinning programs cost this job only a tenth, because it mostly waits for the network; the gauge does not know that, and put it at half.

`bench/healthy.py` ran 15 simulated machines and a spare on a quiet host of 32 cores, for 40 s each: the main job on 1,000 processes, and a job whose first machine has nearly all the work, each with shared cores and with
cores of their own. Nothing was named. The worst readings above the median were 0.13 for the disk (the limit is 0.5), 0.7 ms for a round trip (2 ms), and 0.009 for starvation on cores of their own (0.25).

The rate that is shown is now measured from one save to another, so the waits count in full. It was within a tenth of the true rate wherever that had been steady for ten seconds, and lags by about as long.

## False alarms
One run of 1,000 processes on a loaded host named a machine that nobody had slowed. Its record was not kept, and three more such runs named nobody, so **we do not know which gauge it was**.
But their readings, and a referee that now objects to any false name, showed a weakness in three.

| Gauge | What a healthy machine showed | Now |
|---|---|---|
| Loss | For 15 s after another machine lost power, TCP's retries to it: up to 12% of segments, and five times the median well into the next epoch | Losses do not count for 20 s after a machine is lost |
| Round trip | 3 to 7 ms against a median of 0.5, all of it spent waiting for a processor. Only the job's low rate kept that from counting | The excess must also pass what both nodes wait for a processor |
| Disk | Two stalls of up to 3 s in a row, in 3 of 40,000 simulated schedules | A disk must be slow for 15 s, not 8. A sick one is therefore replaced 7 s later |

Then `bench/healthy.py` ran on five cores of a host with a load of 60 or more, partly beside the model checker: the main job on 1,000 processes and the uneven job, on 15 machines and on 4 (only those had
cores of their own), for 40 s each. Nothing was named in the eight runs.

At d93bed6 it ran again on 32 cores of a Zen 3 EPYC, with 15 machines and a spare, the whole `grid` as input, and 40 s for each job. **No machine was named or replaced.** The worst readings above the median machine's:

| Job | Cores | Iterations | Starved | Disk busy | Round trip, ms | Waiting to wake, ms | Share of segments lost |
|---|---|--:|--:|--:|--:|--:|--:|
| Main, 1,000 processes | shared | 1,198 | 0.085 | 0.10 | 3.3 | 2.9 | 0.00008 |
| | their own | 1,633 | 0.029 | 0.10 | 0.35 | 0.75 | 0 |
| Uneven, 60 processes | shared | 2,730 | 0.14 | 0.10 | 0.28 | 0.82 | 0 |
| | their own | 2,686 | 0.007 | 0.03 | 0.12 | 0.60 | 0 |

The first row has little to spare: its round trip passed 2 ms, beside a wait for a processor that was nearly as long, and its losses came near their limit of 0.0001.

## Measured again, with those rules
The same job and shape of cluster, in one run that met the conditions in turn. Rates are from the `saved` events in windows of 10 s; undisturbed they ranged from 71 to 83 iterations a second.
There was no twin, and the job was not run to its end, so its bytes were not compared. Every machine that was named was the slowed one.

| On one machine | Before | While slow | Computing again after | In the window that begins 20 to 30 s after the onset |
|---|---|---|---|---|
| Two programs that spin | 77 | 70 | 11 s | 79 |
| 1% loss | 76 | 28 | 12 s | 81 |
| 20 ms of delay | 77 | 23 | 12 s | 76 |
| Disk at 2 MiB/s | 78 | 7 | **35 s** | none; then 73 |
| The same, on another | 83 | 17 | 20 s | 68; then 80 |
| The same, on a third | 81 | 6 | 19 s | 74 |
| Two idle spares: that disk, and 500 ms of delay | 74 | 72 | | |

In the first case of the disk, a healthy holder took over 5 s to sync its promise, for a reason that we did not find, and was left out. It had been paired with the slow machine, so we take it
that their tiles were then read from the slow disk. Waiting longer for the holder of a straggler's other copy might have saved that time, and was not tried.

## A machine that loses incoming packets, and was not always named
`test_a_machine_that_loses_incoming_packets_is_named` failed now and then. We ran 12 to 14 copies of it side by side on four cores of a busy host, and printed the coordinator's readings. There were three causes.

1. **Too few samples.** A reading had about 20 round trips. Its share of late ones averaged 0.16, against a threshold of 0.1, and fell below that in 26% of the seconds. Each of those took a second of evidence away.
2. **Silence counted as health.** So did each second in which the machine's heartbeats were held up.
3. **TCP's doubling waits.** Five losses in a row silence a connection for over five seconds. The machine was then dropped as dead, and came back as a spare, which is never named. We saw this only once the first two were mended.

| | Runs | Not named | Seconds until named or given up: median, 9 in 10, worst |
|---|--:|--:|---|
| Before | 24 | 4 | 19, 26, 31 |
| After a late round trip, up to 40 a second for 3 s in place of 5; silence counts for nothing | 96 | 2, both of cause 3 | 11, 14, 18 |
| Also even retries on control connections, and no link timed twice in a tick | 112 | 0 | 11, 12, 16 |
| The same, beside 14 other fault tests | 40 | 0 | 11, 12, 13 |

The reading now averages 0.23, and is below the threshold in 3% of the seconds. The rule itself takes about 11 s in a new epoch. The two changes in each row were not measured apart.

A lower threshold was not tried, since it would have brought healthy machines nearer to a false name. Nor was timing many round trips all the time, which 1,000 healthy nodes would pay for.
A node that waits long for a processor takes no close look, or a crowded host would crowd itself further.

The even retries are `TCP_THIN_LINEAR_TIMEOUTS`, which acts while fewer than four packets are in flight, and `TCP_RTO_MAX_MS`, which Linux before 6.15 ignores. These runs had both.
