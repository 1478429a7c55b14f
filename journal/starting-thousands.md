# Starting thousands of machines through one thread

## The problem
Every machine calls the keeper and the coordinator, and each of those serves its calls on one thread. A start cost each of them over 6 ms a machine, so 13 s at 2,000.
Worse, it could collapse: with both held to 1/32 of a core, 250 machines had not started after 150 s. Callers gave up after 10 s and called again, so the queue never got shorter.

`bench/many_machines.py` now prints both threads' processor time for each machine, and `--slower 32` holds them back, by stopping them when they have had their share.
All figures here are from four cores of a host with a load of 90 to 300, and most from single runs. Trust the processor times more than the seconds.

## What the profile showed
`perf`, 100 machines: 58% of the coordinator's samples were in OpenSSL, 22% in the kernel, and 8% in Tessel. The keeper's were much the same.

| Step | Coordinator, ms a machine | Keeper | 250 machines at 1/32 of a core |
|---|---|---|---|
| Before | 5.4 | 5.0 | Over 150 s (an earlier measurement) |
| A pre-shared key, dead calls dropped, backing off, callers taken in batches | 5.0 | 4.6 | Not in 45 s |
| The curve P-256 | 1.9 | 1.2 | 24.6 s once; twice not in 28 and 40 s |
| Fewer heartbeats and reports until the job computes | Not measured | Not measured | 16.8, 19.3 and 21.3 s |

The first two columns are for 100 machines, under `perf`, and include some 25 ms that any node spends, which is 0.25 ms a machine.

| With all changes, ms a machine | Before | After | Target |
|---|---|---|---|
| The coordinator at a start of 250 | 6.9 | 2.5, and 1.8 to 2.4 when held back | 1.2 |
| The keeper, likewise | 6.3 | 1.1 | |
| The successor at a takeover of 64 | 5.7 | 3.1 | 0.7 |
| The coordinator when one of 64 is lost | 2.5 | 2.9 | |

At 64 machines much is the fixed cost of a node with 32 children, as the last row shows: it has no handshake with each machine. The host was too busy to try 2,000 machines, or a takeover of 250.
A start that is held back further than 1/32 was not tried, so it is not shown that no load can make it collapse.

**The wrong guess was that certificates were the cost.** Without them the profile hardly moved, and was still full of general big-number arithmetic. This host's `openssl.cnf` lists P-384 first,
which OpenSSL 3.0 does in 1 ms where P-256 takes 0.055, and a handshake needs two such steps at each end. Tessel now names its curve, as it already named its cipher.
P-256 is on that list too, is the curve of the job's key, and is allowed where X25519 is not. **So most of the 6 ms belonged to this host's settings.** A site with OpenSSL's defaults had the quick curve already, and gains only what the
pre-shared key gives: about 0.4 ms of what would have been 2.3, as far as single runs tell.

## The pre-shared key
It is TLS 1.3's own `psk_dhe_ke`, through OpenSSL's callbacks. The key is an HMAC of the job's certificate under its private key, so `keys/` keeps its format. Older jobs are handed to their kept builds, so no two handshakes meet.
The exchange of fresh keys stays: dropping it would save about 0.1 ms, and let whoever later reads `keys/` decrypt what they had recorded.

Three traps, each of which now has a test:
- **An empty key file would give a key that anybody knows.** A power cut can leave one, and OpenSSL used to refuse it for us. Both files must be whole PEM.
- **A caller would accept a server that ignores the key and shows any certificate.** The first try asked OpenSSL to verify peers and trusted none, but then no handshake succeeded at all, presumably for want of a session context.
  Both ends now ask afterwards whether the key was used.
- **The key must belong to OpenSSL's context,** which a connection keeps alive. At first it belonged to `Security`, and the workers' calls to the submitter, which make a temporary one, read freed memory. The unit tests passed; `test_deliveries.py` hung.

## What feeds a collapse
A log of every message showed the coordinator's work growing as it fell behind, in five ways. The first four were changed in one step with the key, so their gains are not known apart.

| Cause | Change |
|---|---|
| A handshake for each caller that had left the queue | One `poll` after `accept` drops it |
| Callers left after 10 s, and lost their places | Each call in vain multiplies the patience by 1.5 to 2.5, up to 60 s. The kernel still gives up an unreachable host after 10 s |
| One caller was taken in each turn of the loop, and a turn serves all who are in | Up to 26 a turn |
| A seeker queued two questions a second behind its call | It queues one |
| Heartbeats were nearly all its work once most had joined, and a follower that had none for a second sent two reports a second unasked | Over 100 machines, and until the job first computes: a heartbeat every 0.9 s, and no such reports |

## The second round
Heartbeats and takeovers now [go by relays](relays.md). A start of 2,000 simulated machines on 32 cores was then run once, and took 20.9 s, against 27 for 0.3.0 and a target of 8. The files' dates gave its parts.

| Seconds | Spent on | Change |
|--:|---|---|
| 10 | The keeper started the nodes one by one, and waited 5 ms for each to get a core | Up to 64 threads start them |
| 3 | Joining and promising | A node of a large job calls the coordinator first, if there is one. That was already so in this run |
| 7.5 | Workers starting | A late round trip made its node time 40 a second, each with three messages and the first with a handshake. So a slow start slowed itself. A large job now times none until its workers run |

With the first change 600 machines started on 8 cores in 5.6 s, and with both in 4.9. The nodes' processor time fell from 46 ms a machine to 38, and the workers take 12.
A second run of 2,000, at a load of about 100, started in **12.5 s, which misses the target.** Its nodes were all launched after 1.4 s. A takeover took 4.1 s, against 18 for 0.3.0.
Held to 1/32 of a core, the coordinator and keeper started 250 machines in 12.7 s.
**At 1/128 they had not started after 170 s,** where the work alone would take 50. So a start can still collapse, at a load like that of 32,000 machines on a whole core.
Seekers that were in but unanswered asked again up to four times a second, which alone was more than that share could read. They now double their pauses, and all had promised after 40 s, where 225 had after 56.
But then followers gave up coordinators for their 5 s of silence, and a start was not seen in the 104 s that we watched. A patience that doubles each time, also the client's, should be tried next.

**The job's directory was a term that nobody had counted.** Each node made some 45 requests to it at its start and 17 each second after that: 34,000 a second at 2,000 machines, or two thirds of the file server.
Nodes that hear their coordinator now take turns, 32 a second in all. They also put off their own addresses, since a server makes one file at a time in a folder. The requests at the start are now in the model.

What is left, by size: the handshake with each machine at a start; those requests, of which half open `keys/` and `addresses/` again and again; and each node's own 20 ms of loading libraries and reading the cores' topology.

## The third round
**Patience** (`protocol/patience.h`). Until a job of over 100 nodes first computes, a silence is borne for 20 s and half of the time that the start has taken, and heartbeats thin out likewise.
With that alone, 250 machines started in 47 s at 1/128 of a core, which is the work's own time; before, they had not after 170. And 2,000 started in 8.0 s, at a load of 16.
The simulator showed two flaws in the first form. A starved coordinator gets one tick for each turn of its loop, so its heartbeats must count the ticks that it has missed. And a failure before the first iteration ended the patience.

**Ushers** (`protocol/ushering.h`). The client of a job of over 32 nodes leaves √N empty places among the addresses. A node reads one, and takes it if it is empty. Otherwise it asks that usher to name it, and is invited through it, just as by a relay at a takeover.
So the coordinator still chooses every way, and the layer of relays needed one new function. A node used to judge a job's size by the addresses that it found, which would fail if all started at once.

| For each machine, on one busy host | Before | With ushers |
|---|--:|--:|
| The coordinator's ms, of 200; of 2,000 | 1.0; 2.3 | 0.40 to 0.46; 1.1 |
| The keeper's ms, of 2,000 | 0.76 | 0.08 |
| Requests to the directory, also with fewer opens of `keys/` | 41 | 28 |

Part of the 2.3 ms was a count over all machines for each machine, in the accounts, which only nodes that share their processors paid. With ushers 2,000 machines took 10.7 s at a load of 150, and were not timed on a calm host. Half of a simulated start's processor time is workers that yield while they wait for the others.
Seed 10000000986 found two relays that each waited for the other to leave, one as a former usher. A relay now waits only for those to whom it has just passed the `End`.

**It is still not shown that no load makes a start collapse.** At first a guest waited only 5 s, and then all called the keeper and the coordinator after all. With that, 250 had not started after 75 s at 1/128, nor after 600 s at 1/512, where the work should take 200; the host's load was 100 to 370.
A guest now waits up to a minute for an usher that answers. That form has run only in the simulator, so **repeat `bench/many_machines.py 250 --slower 128`, and 512, on a calm host.** On a busy one it may catch the coordinator too late, and says how late: two runs of 3 and 5 s meant nothing.

## On separate machines
**The question.** On one host 250 nodes starve one another, and a frozen process still acknowledges its packets. Do a start, a silent loss and a takeover stay quick when each node has a core and a kernel of its own,
and when most of them are reached through [relays](relays.md)? The smallest cluster that shows it has several relays with full families: 250 machines of one core, for a few minutes.

All 249 nodes were started at the same moment, with no shared directory: 242 had one worker each, on the program of `bench/many_machines.py`, and 7 were spares. A round trip took 2 ms or more, through tunnels on the same core.
The runs went new, old, new, where the old build is 20388423, and the new one also keeps survivors' processes. Times are in seconds from the fault.

| | Noticed: new, new, old | Resumed: new, new, old |
|---|---|---|
| The start | | 2.2, 1.5, 1.6 |
| A machine behind a relay is frozen | 1.2, 1.4, 1.2 | 1.9, 2.2, 2.2 |
| A relay is frozen | 1.4, 1.3, 1.4 | 2.3, 2.4, 2.5 |
| A machine is killed | 0.04, 0.03, 0.02 | 0.8, 0.6, 0.9 |
| The coordinator is killed | 0.1, 0.1, 0.3 | 0.9, 0.7, 1.4 |
| Its successor is frozen | 1.7, 1.7, 2.0 | 2.4, 2.3, 2.9 |
| A machine is cut off | Under 1.9, in the last run only | 1.0 later |

**So the answer is yes, at this size, and it was yes before the relays too.** No machine was given up wrongly in any run. The coordinator's thread took 4.3 and 5.2% of a core, against 5.5%: with three saves a second, their orders are most of it.

**What it showed besides:** each run named 6 to 9 stragglers in 85 s, and swapped two or three. The named had round trips of 10 to 35 ms. A node that shares its only core with a yielding worker and its tunnels may well be that slow, so we cannot say whether those were false.

An independent check found that **a frozen usher delays a start of 44 machines by 20 to 27 s:** its guests wait 5 s, and the coordinator waits four times as long as the first arrivals took. The answers are right. [The fourth round](#the-fourth-round-keep-the-ushers) mended that.

That last form was then run once at 1/128, at a load of about 50: **250 machines started in 129 s,** where patience alone had taken 47. So it did not collapse, but the ushers gained nothing there. The keeper spent 3.3 ms on each machine,
so the guests seem to have waited out their minute and then called by themselves; we did not find out why. At 1/32, starts took 1.4 and 2.2 s, against 3.4 before patience and ushers, but half of the work was done before the coordinator was held.

## The fourth round: keep the ushers?
**Why they gained nothing on a slow coordinator.** A follower whose message has gone unacknowledged for 5 s avoids its relay and calls directly. Only the coordinator's next heartbeat acknowledges it, and that was late.
So each guest shook hands after all, and the bundles came on top. Our earlier guess, that guests waited out their minute, was wrong. A follower now bears that delay as long as it bears the coordinator's silence.

| 250 machines at 1/128 of a core; one run each, on 6 cores | Seconds | The coordinator's ms a machine | The keeper's |
|---|--:|--:|--:|
| Ushers as they were | 123.5 | 4.0 | 3.7 |
| No ushers | 48.3 | 1.4 | 1.6 |
| Ushers, with only that change | 15.7 | 0.7 | 0.5 |

So they stay. The script catches the coordinator only after some 0.25 ms a machine, which would add 8 s to each row.

**A frozen machine** was worse than reported, and mostly not the ushers' fault. The simulator froze one at 25 moments of a start. The table has the longest delays of the first save, in seconds.

| Frozen | 44 nodes: before, after | 122 nodes: before, after |
|---|---|---|
| An usher | 26, 5 | 41, 6.5 |
| Another machine | 16, 5 | 46, 6.5 |
| The coordinator | 26, 12 | 62, **under 50** |

| Cause | Change |
|---|---|
| A new job waited 15 to 60 s for every spare | 2 s, if it has its working machines and at most one node in 17 is missing. A smaller job needs each vote, and still waits |
| Guests bore a silent usher for 5 s, and so did the coordinator | 2 s |
| The coordinator bore a follower as long as followers bear it: 40 s and more | 5 s beyond the gap between heartbeats, which is now at most 3.5 s |

**A frozen coordinator of over 100 nodes is still borne for 40 s, and as long again as the start has taken.** Nothing tells it from a busy one. We tried a base of 5 s for 20, which cut that delay to 18 s.
But at 1/512 of a core the start then collapsed twice in two runs. In the one that we traced, seating the machines kept the coordinator silent for over 15 s, its followers left, and all called the keeper. With 20 s one run started in 22 s, caught late.
A collapse seemed worse than a wait that needs one particular machine to freeze. So it is still not shown that no load makes a start collapse.

| On a quiet host of 32 cores, in turn | Before | After | Target |
|---|---|---|--:|
| 2,000 machines start, s | 8.3, 11.3, 5.7 | 7.6, 7.8, 7.7, 6.6, 5.6, 6.1 | 8 |
| 250 at 1/32, s | 2.9, 1.6, 0.9; caught later | 3.3, 2.8, 3.3 | 20 |
| 250 at 1/128, s | | 12.6, 14.7, 15.2 | |
| The coordinator's ms for each of the 2,000 | 2.6, 2.2, 1.3 | 1.5 to 2.3 | 1.2 |

**The last row is too high by an unknown amount.** The script looked for the coordinator's process first and read its time afterwards, seconds later. It now reads first, and runs the job at a low priority.
At 400 machines on a busy host, that took a start from 1.32 ms to 0.42, and a takeover from 1.23 to 0.33 (target 0.7). The 2,000 were not run again, and their takeover was not reached within the minute that we gave each run.

**A lost event.** In those runs of 400, the job resumed after its coordinator's loss without a `failed` event. A successor keeps 200 events for its client, and each node that joins may bring a notice about its scratch. Notices now give way first.
The simulator shows that loss and its cure; the real run was not repeated to its end.
