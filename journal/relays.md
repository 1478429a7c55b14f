# Heartbeats and promises by the tree

**Problem.** The coordinator had a connection to each machine, and sent each 3.3 heartbeats a second. Its successor had to shake hands with all of them.
At 2,000 machines that was about half a core beside 32 workers, and seconds for a takeover. [The shared design](control-plane.md) said to use the tree, and [it was left unbuilt](starting-thousands.md).

## Options
| | Verdict |
|---|---|
| Teach `Coordinator` and `Member` to bundle heartbeats, `Join` and `Promise` | The earlier plan. Each message would need its own rule for a dead parent, `End` and `Halt` too, in files that the work on recoveries was changing |
| Relay without numbers, and ask again directly | A repeated or late `Invitation` makes a node leave its epoch, so the protocol would have to learn to bear disorder |
| **A layer below the protocol, with numbers and acknowledgements** | Chosen. It keeps the contract of `messages.h`, so no rule about epochs changed, and no older model |

A machine's relay is its parent, and each parent is reached directly, so there is one hop at any depth: 62 relays for 2,000 machines. The heirs and the coordinator's own acquaintances stay direct.
Jobs of up to 32 holders use no envelopes at all. The simulator's trees have 1 to 4 branches, so most of its schedules do, and `TESSEL_LOW_THRESHOLDS` gives real nodes 2.

**Faults go by relays too,** against the shared design. The coordinator hangs up on the machines behind them, so 2,000 notices of a preemption would otherwise be 2,000 handshakes.
A parent that loses a child says so, and the coordinator then calls the child itself. That costs a kill about a millisecond.

**The coordinator of a large job stays a spare,** unless it holds tiles already, as a successor does, or no other spare is left.

## What it gained
Processor time of the main thread, in ms for each machine, from `bench/many_machines.py 200`. These are single runs on a shared host, and the load inflates them.

| | Before, at a load of 29 | With relays, at 91 | And on a spare, at 89 | Target |
|---|--:|--:|--:|--:|
| A start | 1.05 | 1.44 | 1.12 | 1.2 |
| A node's loss | 0.52 | 0.73 | 0.28 | |
| A takeover | 0.89 | 0.95 | 0.75 | 0.7 |

The third column also has the work that lets survivors keep their processes. At 200 machines a third are still reached directly, so the gain shows only further up.
By `perf`, on cores of their own, a takeover took 0.46 ms at 250 machines and 0.36 at 600, and 0.26 once no round trips were timed meanwhile. A start took 1.24, 1.07 and 0.98.
In the simulator the coordinator of 1,000 machines keeps under 100 connections. Of 65 real ones it has 36.

**A wrong premise.** The figures that set this task, 2.5 ms at a start and 3.1 at a takeover, came from a host with a load of 90 to 300, and the latter from 64 machines. On a calmer one the old build met the first target already. [Ushers](starting-thousands.md#the-third-round) later brought relays to the start.

## What the checks found
The first version passed 2,000 schedules of the simulator, and had two ways to reorder messages. A protocol that shrugs off a late heartbeat is a poor test of an order.

| Bug | Found by |
|---|---|
| An empty envelope counted as the direct one that must follow a plain message, but the receiver does not wait for those | The layer's own property test, at 2 seeds of 300 |
| After a direct connection broke, a relay could still deliver a message that had been given up, behind a later one | `tests/model/relays.pml`, at once. The property test had passed |

After that 16,000 schedules broke no promise, and 3,000 more with the coordinator on a spare. Seeds 31346 and 37786 then failed. A relay exited as soon as it had passed an `End` on, which was lost, while the coordinator was frozen and could not send it again. The node that had missed it stopped the next run too.
A relay now stays until its machines have gone, for at most a second. Our first guess was the simulated network, which reopened a connection in one direction only. That is mended too, but was not the cause.

### A node that left without a word
In 2% of stops by `tessel stop`, a node left with status 0 and said nothing. One cause was a relay that saw the directory closed while it lingered. The other had nothing to do with relays.
The coordinator sends `End` and then writes its dismissal. The keeper hears that `End` and closes the directory, sometimes first. A node that looked in between found the job over, and no reason; after a finished job it would also have left its store behind.
`tessel stop` only made nodes look at that very moment. **Our first cure was wrong:** we took the closing to come before the `End`, had nodes wait 200 ms, and changed the test to stop by a signal, which avoided the race.
Now the keeper writes the same dismissal before it closes. The test uses `tessel stop` again, and another freezes the coordinator between its two steps.

## What is left
- A successor is a holder, so it coordinates beside its workers. Spares would need the whole roster to be heirs.
- `ticks::calling_all` still lets the first heir of 2,000 machines take 10 s before the next stands. It could be far less now, but a test pins it.
- The link between the coordinator and a relayed machine is tested only by the coordinator's own probes.
