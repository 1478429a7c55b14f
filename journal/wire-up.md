# Starting an epoch without telling everyone about everyone

**Problem.** The first protocol sent every node the whole roster, the address of every worker, the holders of
every tile, and a record that named every voter. Each machine got a list as long as the job, so the total was
quadratic, at every start and every recovery. At 64,000 workers the addresses alone are megabytes for each of 2,000 machines.

## Options
Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Addresses computed from a host and a first port | Still a list of all machines on each. UCX's addresses are opaque, and ports are not consecutive when jobs share a machine |
| Look addresses up in etcd | etcd is not running yet when workers start, and is kept off every path but the ballot |
| Ask the machine that has the worker | A TLS connection for each pair that talks, and one must first know who that is |
| **Ask up the tree that already carries orders** | Chosen: no new connection, and a lost link is already a failure |

## What was built (b87e1c5)
- The root's 32 children get everything, so a job on up to 32 machines looks nothing up. Every other seat gets an
  **excerpt** of the roster: its subtree, the next two seats of the ring, and the first three. That keeps the survivors
  connected, because a loss of two neighbours has lost tiles anyway.
- Workers no longer wait for a table. One that needs an address asks its node, which asks its parent, once for each machine.
  Links are probed only to machines that a node has heard of, which are the ones that matter.
- A majority needs the list of voters, and that looked unavoidable. *A first idea* was to keep only their number, and let each
  vouch for itself; but a machine that dies before it writes the record would not know that it votes. Instead the coordinator
  **names** new stores with consecutive numbers, in the invitation that they sync anyway. A council is then one run of
  numbers, and one more for each machine replaced.

Bytes of all messages in the simulator, from a start through the loss of the coordinator (`tests/unit/simulator`; a tree
of fan-out 8, four workers a machine, and empty addresses, which flatters the old way):

| Machines | Before | After |
|---|---|---|
| 100 | 3.4 MB | 1.0 MB |
| 800 | 202 MB | 9.4 MB |

The simulator's small jobs use fan-outs of 1 to 4, so most of its schedules have excerpts and look-ups. The first 80,000 after the change broke no promise.

## Half a second, now and then
On four separate machines the same job took 0.63 s or 0.98 s. The client appoints the first node that calls, and points the
next at it; that node's question could arrive before the appointment, and it then waited half a second to ask again. A node
that is appointed now calls those that it has just turned away (acffd48).

## The audit

| | Grows with |
|---|---|
| Heartbeats | A star: the coordinator sends one to each machine three times a second, whatever the iterations do |
| A save | Two trips through the tree; a record of constant size |
| Control connections | At most 33 in the tree and one to the coordinator, who has one to each machine |
| Workers' connections | Made at first use: a few for each level of the routes, and the neighbours of a halo |
| The shared directory | Each node listed all addresses at its start. It now reads at most 256 names |
| In each worker, once | **Still linear:** 12 bytes a rank for the placement, 16 a tile for each layout, and a few counts a tile while an operator is planned |

The last row is quadratic in total, strictly speaking: a few MB in each of 64,000 workers. No iteration walks those tables.
