# One design for the control plane at 2,000 machines

Three pieces of work change the same state machines at once: a start that does not pass through one thread, recoveries that disturb only what was lost,
and the care of sick and silent machines. This page says how they fit. It was written before any of them, and their own pages say what came of it.

## What stays
- **Safety rests on epochs, promises and majorities alone.** Heartbeats, probes, accounts and seats decide only *when* an epoch ends and *who* works in the next.
  A wrong guess there costs one recovery. So `choose`, the replicator and the Spin models need no change for any of the three.
- **An epoch fences.** A survivor may keep its processes and connections, but it makes its promise as now, and what it hears from an older epoch is dropped by the epoch in the tag.
- **The protocol has no clock and no I/O,** and all that is new in it runs under the simulator.

## Three kinds of traffic
| Kind | Way | Why |
|---|---|---|
| Routine: heartbeats and their replies, `Prepare` and `Promise` | By the last roster's tree. A parent bundles its children's answers, and does not merge them | The coordinator's cost is for each message, not for each byte. Each machine's own reading must still arrive, since accounts and seats are by machine |
| Alarms: `Fault`, `Leaving`, an accusation of silence | Straight to the coordinator | They are rare, and the tree may be what has broken |
| Probes and timed round trips | Between acquaintances only: parent, children, partner and ward | Constant for each machine |

The tree is a short cut, and never the only way: a machine whose answer is missing from a bundle is asked directly, and a spare or newcomer always is.
So a dead parent delays its subtree by one short wait, and is never taken for its children's death.

[As built](relays.md), alarms go by the tree too, and a layer below the protocol does the bundling.

## Silence
A machine's acquaintances probe it, and tell the coordinator when it has not answered for about half a second. Two that agree end the epoch; the coordinator's own heartbeats count as one.
The coordinator is given up by its heirs in the same way. A machine that returns from being given up was a false alarm, and the patience of the whole job grows. The old 5 s remain as the last resort.
Whoever moves heartbeats to the tree has only to keep `Follower::silence` meaning "ticks since news of it".

## Seats
The order of claims on a seat is: not leaving; a small **account** (the seconds that the machine has cost the job, halving every few minutes); having held those tiles.
`choose` turns accounts into the list of machines that may work, and `seat_machines` sees only that list. So keeping seats needs to know nothing of health, and a swap is an ordinary recovery that changes one seat.
The price of a swap is the measured time of the last recovery, so quicker recoveries make swaps earlier by themselves.
Accounts go to the heirs with the heartbeat. A coordinator on a spare would make its loss cheaper, and needs no rule from the other two.

With `--allow-resize`, an epoch may have fewer processes than the job. Tiles never change, so workers must take their count from the roster, and a survivor whose ranks or tiles differ restarts.

## Who changes what
Paths are under `src/cluster`. `messages.h`, `coordinator.h` and `timing.h` are shared: add to them in small commits, and put new state in a class with its own file.

| Work | Files |
|---|---|
| The start and the tree | `net/`, `node/mesh`, `protocol/{machine,coordinator,preparing,newcomers,orders,report_merger}.cpp` |
| Recoveries | `protocol/{seating,failure_domains,leader,member}`, `node/{crew,copier,spawning/,workers/}`, `checkpoint/folders`, the transport, `simulator/fake_crew` |
| Sick and silent machines | `protocol/{accounts,health,swapping,leading,suspects,spares,choice}`, the probes, `node/{gauges,blockage,move_watch,job_directory}`, `simulator/fault_injector` |
