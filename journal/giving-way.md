# When other programs take a tenth of each core

This overturns how a worker left its core in [transport.md](transport.md#waiting).

**Problem.** Our machines are shared. `bench/yardstick/strangers.py` gives each core a process in a session of its own, which computes in random bursts of 1 to 100 ms for a tenth of the time.
Under it `latency` took 6 ms an iteration for 0.35, and `skew` 32 for 5.

The old rule was made for one busy loop that stays. Each worker judged alone, and moved after it had lost 48 ms, by when most bursts were over. Meanwhile 31 others spun on cores that it could have used.

## The options
Milliseconds an iteration, with checkpoints, on 32 workers of a Zen 3 virtual machine as two simulated ones. `skew` takes the loop with one sweep. Each cell is two runs, and MPI's one. The losers were switches that never reached the main branch.

| On a host that was itself disturbed | `latency` | `skew` |
|---|---|---|
| The old rule | 3.8, 8.6 | 31, 32 |
| Never yield, as MPI does | 9.5, 23 | 53, 65 |
| Move after 2 ms | 1.3, 1.5 | 11.5, 12.6 |
| Never pinned | 2.4, 2.9 | 16.6, 16.7 |
| **Never pinned, and asleep after 0.2 ms** | 0.96, 1.01 | 7.4, 7.5 |

The kernel gives a waiting thread another core when one falls idle, and spinning or yielding never lets one. But that way of waiting costs a quiet machine a third on `latency` (0.45 ms for 0.34) and 9% on `skew`.
So a machine's workers share one judgement, `transport/wariness.h`, and all wait that way only while it is *wary*.

| On a quiet host | `latency` | `skew` |
|---|---|---|
| MPI | 8.6 | 80 |
| **Wary once 6 ms have been lost in yields** | 0.72, 0.78 | 6.9, 8.1 |
| The same, by the kernel's count of time in the run queue | 0.75, 0.75 | 6.8, 7.4 |
| Always wary, asleep after 0.2 ms | 0.68, 0.70 | 6.9, 6.9 |
| after 0.05 ms | 0.99, 1.04 | 6.6, 7.1 |
| after 0.5 ms | 0.64, 0.70 | |
| spinning for 10 us between yields | 0.70, 0.71 | |
| spinning, and never yielding | 1.4, 1.8 | |
| staying awake again after each alarm | 0.62, 0.81 | |

We chose 0.3 ms. We had expected to need the run queue's count, for a worker that loses its core in the middle of a sweep; yields find the strangers soon enough.

As built, on another host, one run each. The last row is wall time from `versus.py --strangers --checkpoints --outer 1 --inner 100 --repeats 1 --seed 4813`, with every answer checked. The aim was 0.9.

| Among strangers | `grid` | `rays` | `latency` | `skew`, in two sweeps |
|---|---|---|---|---|
| Before, ms an iteration | 57 | 65 | 11.7 | 35 |
| After | 17 | 14 | 1.4 | 9.8 |
| **Over MPI** | 0.19 | 0.17 | 0.22 | 0.17 |

That kernel schedules each session as a group, which is hard on any job of many processes. Where it does not, MPI should suffer less; that is not measured.

## What it costs
The node's threads that save a checkpoint look like strangers. In one run each they never made `latency` wary, made `skew` wary for 30 ms at about every second save, and `grid` for most of the time.
Without strangers `grid` took 14.1 ms an iteration with the rule and without, in one run each; `skew` 5.05 (4.99-5.11) with and 5.27 (5.20-5.34) without; and `latency` 0.37 (0.34-0.45) and 0.34 (0.33-0.35).
Tolerating three times as much made `grid` wary for only 30 ms a save, but among strangers `skew` then took 12.2 ms for 9.6.

A hypervisor that withholds a processor is not seen, on purpose: sleeping makes that worse, and nothing here helps with it. With `--threads` only the thread that waits comes unpinned.
