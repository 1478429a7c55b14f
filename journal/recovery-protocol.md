# Who may resume a job, and from where

Since then etcd has [gone](without-etcd.md), and spares have [left the path of a save](spares-and-saves.md). An invitation is now `Prepare`, and a council a `Configuration`.

## The problem
The starting design put elections, epochs and records in etcd. The measurements made before it showed three things that sit badly with that:
a member restarted from an old disk silently lost 50 acknowledged writes; three members take 0.35 to 2.4 s to start, where a whole run of the
`latency` shape takes about 3 s; and a write costs 2.5 to 4 ms, where 50 iterations of that shape take about 9. The design also needed a second way
to go on, by promises among the nodes, for when etcd's quorum is gone or every process was killed.

## The decision: safety from the nodes' own disks, and etcd only to elect
If the second way must exist and be safe, it may as well be the only one. Then the path that runs after a disaster also runs at every start.

- An epoch begins with promises from a majority of the machines in the latest record. A save is announced once its record is on *all* machines of the epoch.
- etcd holds one key a ballot. It starts only when the workers are computing, is never on the path of a save, and is replaced instead of repaired.
  There are no leases: a leader change stretched one from 5 to 11 s, and the nodes have heartbeats anyway.
- Two coordinators may exist for a while. The one without a majority pauses, and the lesser gives way when they meet.

Changing the set of machines is the delicate part. With voters A, B, C, let a new epoch add X, Y, Z and die with its record on X alone. Then B and C
can go on from the old record while X, Y, Z go on from the new. So an epoch's first record names both councils, as in Raft's joint consensus, and is *settled* only once it is everywhere.
That round also makes it safe to delete the files of abandoned epochs.

## Smaller choices
**Recovery is a save.** A resumed worker reads its tiles into its staging memory and hands them to the ordinary save path. That restores two copies, moves tiles after
`--allow-resize` and refreshes a returning disk, with no code for any of these. It costs one needless save when only a worker died, most of which overlaps with set-up.

**Two syncs a save, not one.** Writing the record together with the tiles would save a round. But a torn copy could then not be told from one that was
announced and has rotted, and the job would have to choose between pausing for ever and going back unasked. See [checkpoint-speed.md](checkpoint-speed.md) for what the second sync costs.

**A tree for saves, a star for heartbeats.** A save is two trips through a tree of fan-out 32, and its record has a constant size. With 2,000 simulated machines, no node sent more than 132 messages a save,
and losing the coordinator left fewer than 30 links a machine (the unit test runs 500). [wire-up.md](wire-up.md) says how an epoch starts without lists of all machines.

**Links are tested only when every worker waits.** Testing all pairs all the time is quadratic, and a watch on the iteration count alone takes a long kernel for a failure.

**A broken link of the workers' network is found by elimination.** Nodes cannot test that network, and when it fails, everyone waits for someone. But a program cannot deadlock,
so the broken link is in a ring of waits; those who only queue behind the ring are cleared. The rest gather suspicion, and the most suspect become spares. Leaving them out altogether,
as after a cut between nodes, would have cost their votes, and with three machines the second guess would have had no majority. With real namespaces the job went on about 16 s after the cut when the
first guess was right, and 47 s when it was wrong. The second attempt at first hung for over two minutes: a worker inside UCX's `connect` does not say that it waits, and
`UCX_TCP_SYN_CNT` makes UCX 1.13 fail to start. So the worker now says so beforehand.

**Time is counted in ticks,** which a frozen node does not get, so it does not wake up and accuse the rest.

## What the simulator found
It drives the real state machines; a schedule has up to ten faults and takes about 2 ms. These were all in code that had already run the main job through its saves:

| Found within | Bug | Cure |
|---|---|---|
| 4,000 schedules | A client left a coordinator and came back, missed lines in between, and took the next ones: **lines lost from the log** | It ignores a coordinator until its attachment is acknowledged |
| 4,000 | A coordinator cut off from the rest announced a pause while they were still electing | A minority waits 9 s before it says so |
| 4,000 | A `failed` event reached a new client without the `saved` before it | Each event carries the latest save |
| 10,000 | My own idea, that between two machines a newcomer breaks the tie: each side got a newcomer, and **one resumed before an announced save** | Only a client breaks a tie |
| 10,000 | Of two nodes on one kernel, the one without the record was kept, and the job paused for ever | The later record wins |
| 100,000 | A cut that rejects packets was blamed on neither end, so the job retried into a pause although it had a spare | Trouble is reported only after its probes are answered |
| 1,000,000 | A client that asked for a stop just as the job finished was sent the nodes' dismissal, and **ended without its last lines** | Clients ignore dismissals |
| 1,000,000 | Of two voters, each in turn got the client's vote at the same iteration. The second **superseded the good copies with damaged ones** | The client remembers the epoch of the last save too |
| 1,000,000 | Both disks of a job were rolled back, and "all voters are present" let it **resume early** before the client had spoken | That needs one node that ran throughout |
| 1,000,000 | A frozen coordinator woke, still counted on the client's vote, and outranked the side that had got further | The side with the later save wins |
| 1,000,000 | A node that shared a kernel with another lost the vote that it had, and the job paused for ever | It keeps a seat without tiles |

Four further classes of alarm were mistakes of the simulator itself. One was a limit that no protocol can pass, and is now stated in the guarantees: machines that have never heard of a job,
with a client that has heard of no save, start it from the beginning.

Planted bugs are real edits to the protocol's source, compiled by the test, so that the product has no switches for them.

The planted bug "no majority" showed in only about one seed in 3,000, so any change to the protocol could make its test fail by luck. We blamed the referee, which excuses even splits.
The cause was the shapes: with at most two spares, a minority hardly ever has the machines to run on. One seed in twenty now also plays a split of five to seven hosts with a copy of every
tile on each side, and the bug shows in 104 of the first 3,000 seeds. The schedules that seeds had before are unchanged.

## Where it stands
The first million schedules gave 15 alarms and the second 3. The million of commit 62cdbc9 gave none: 3,485 simulated hours and 1,013,083 failures, with 999,508 jobs finished and the rest,
which had lost disks faster than they were replaced, paused with a reason. The parsers of messages, deliveries and manifests took 1.9 million fuzzed inputs under ASan and UBSan.

Real processes found what the simulator's start-up never does: at a load of 1,100 on 32 cores nodes took over 9 s to start, and at a few hundred a spare missed the first epoch.
So a new job now waits 15 s for its spares (up to 60 s if the other machines were slow too), and 60 s before it calls the wait a pause.


## Two suspicions that are not bugs
- **A control frame has no total bound.** A reader sets aside at most one part (64 MB) beyond the bytes that have come, and reads frames only after TLS has proved that the sender has the job's key,
  or from its own child. Such a sender may run any code on the node anyway, and a printed line or a plan may be of any length.
- **Writers that have been superseded keep trying.** Each attempt is refused at the fence, so they save nothing past that write. The same trouble five times over is a pause, and `--pause-limit` ends it.
  The simulator's `forsaken` schedules check that they change no output meanwhile.
