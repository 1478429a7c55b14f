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

## What is left, by size
1. **Heartbeats of a running job** still go straight to each machine, 3.3 times a second. A heartbeat and its reply cost 60 to 80 us (estimated from the log), so half a core at 2,000. A coordinator at 1/32 of a core can start 250 machines, but could hardly run them.
2. **Timed round trips.** At the beginning of an epoch the coordinator, as seat 0, got 260 pings a second from its 32 children, with three messages for each. That does not grow with the job, but is half of what 1/32 of a core can do. Seating the coordinator on a spare ends it, and its share of `Locate` too.
3. **The keeper answers nobody until it has started every node,** which took 9 s of the held-back start. It should start them from another thread, and only the first few need call it: the rest can read `addresses/coordinator`.
4. **A seeker whose call has gone through** still asks up to four times a second until it is answered: nine questions a machine in the held-back start.
5. **Asio's TLS stream** clears four buffers of 17 KB for each connection, and reads a frame's header and its body in separate turns.

### A design for the tree
The cost is for each message, so bundles are enough; see [the shared design](control-plane.md).
- A leading coordinator sends one `Heartbeat` to each child of the root, and straight to heirs, spares and newcomers. A member passes it on at once, as it does an `Order`.
- A member sends its parent one bundle of `(seat, HeartbeatReply)` when all its children have answered, or at its next tick. `Coordinator::hear` takes each entry as now, so `Follower::silence` keeps its meaning.
- A follower that is missing from a round gets the next heartbeat straight, and answers straight. That must happen before `ticks::overdue`, or a dead parent has all its children probed. `Follower::last_heartbeat` is the place to decide it.
- A takeover is a handshake and six messages for each machine, and only the tree can spare the handshake. The heir would invite the old roster's first level, and each of those its children, with `Join` and `Promise` bundled on the way up.
  But then the coordinator has no connection whose closing tells it of a killed machine. The parent must send that as an alarm, and `status` and `End` must go by the tree too. That is the large step, and it needs the simulator's partitions.

## On separate machines
**The question.** On one host 250 nodes starve one another, and a frozen process still acknowledges its packets. Do a start, a silent loss and a takeover stay quick when each node has a core and a kernel of its own,
and when most of them are reached through [relays](relays.md)? The smallest cluster that shows it has several relays with full families: 250 machines of one core, for a few minutes.
