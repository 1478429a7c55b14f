# A job that nobody watches

**Problem.** No fault changed a byte, but ordinary trouble ended jobs or slowed them unseen. Each case below had a reproducer that failed at 3fed95f2.
All times are from a host that many other programs were using.

## A cleaner empties the scratch of two partners
The failed save ended the epoch, and killed the only state that was left.

| Option | Verdict |
|---|---|
| Hold the workers, and stage everything again into new files | Needs a second name for a copy within an epoch, and a planner that can forget a half-written save. It restores only the new save. Not built |
| Save to another machine | Needs new holders without new workers, which is a new kind of epoch. Not built |
| **Write the open file anew** | A cleaner takes only the name. The node's descriptor still has both checkpoints, so nothing is staged, sent or repeated |

The protocol then needs one rule: a disk's fault ends the epoch only once each tile is on some disk (`tests/model/erasures.pml`).
Two things were missed at first. The simulator found that failing *spares* also end an epoch, if they are half of the voters. An independent check found that the record came back only with the next save, so a restart in between asked for `--accept-older`.
Still lost: both files are removed, neither disk can be written, and a worker then dies.

The fault test of an erased scratch expected a recovery, and there is none now. It kills the partner instead, so the job must resume from the mended copy.

## SIGTERM
A stop at the first signal would let one drained machine stop the whole job. So a node only gives notice, and the coordinator counts: a majority is a stop, and fewer are a handover.
The first version called `stop()`, which cannot be taken back. The simulator showed that a worker which died just then left nothing archived. Now only the epoch is stopped, and its successor tries again.
A second signal changes nothing, because Slurm sends one at the start of a grace time and another at its end. Slurm kills all that is left once the batch script has gone, so the script must stay too.

## Judging a machine by its effect
The aim was one rule, by how long the others wait for each machine. **It was not built.** Waits cannot tell a slow machine from one with more to do, and for a lost packet the receiver and the sender both wait.
Wall time less processor time would do for stutters, but blames a rank that writes a file or sleeps in an `extern fn`. So the gauges stay, and there are three more signs:

| Sign | Sees |
|---|---|
| The node misses its ticks, or a worker is stopped | A stutter |
| Pings over 50 ms, counted at both ends, without the worst link | Packets lost either way, from about a tenth; a quick stutter |
| A worker that others wait for has not woken at all | A lock, or a dead server's socket |

Effect does enter the price. All wait for the slowest, so a machine counts only by its lead over the slow ones that no spare could replace; a run at real size had named 75 of 136. A swap costs the last whole set-up, or during the first, all the time so far. Neither has been tried at that size.

One crash now makes its machine a spare. That costs nothing, since the workers restart anyway, and a true bug still ends the job at its third crash.

## Starting from a shared directory
Each node without a coordinator called eight strangers twice a second, and the handshakes starved the coordinator that they sought. In a job of more than 32, a node now calls the client and the coordinator, whose address is in the directory, and one stranger at doubling intervals.
On 3 cores, with one worker a machine, until the first save:

| Machines | 125 | 250 | 500 | 1,000 |
|---|---|---|---|---|
| Before: seconds; connections | | No start in 50; 21,554 | | |
| Now | 5.7; 2,287 | 9.5; 5,684 | 27; 14,130 | No start in 75; 23,569 |
| Processor seconds of all nodes; of the busiest | 10; 0.6 | 20; 0.9 | 65; 2.7 | 241; 5.5 |

The connections include the workers' and the copies'. What limits a rehearsal now is the host: a node takes 0.08 s to start, and seems to take 2 to 3 ms a second while it waits, so 1,000 fill three cores. A machine takes 6 MB.

**2,000 on 26 busy cores** (`bench/many_machines.py`). For each machine a start took 18, 22, 28 and 28 connections at 125, 250, 500 and 2,000 machines, and always 12 threads and 8 MB. A node's loss took 9 s.
But 19 s after the coordinator's the job had not resumed, and the run was cut off. The event came from a node that did not know the coordinator's seat, so others than the heir had stood. A turn was one second, less than 2,000 handshakes take.
The first two turns, and the wait before a node searches, now grow by a second for each 200 machines. One run then resumed in 22 s, with 22 connections a machine. The two changes were not timed apart.
That run had no `failed` event for the coordinator, probably because all the handshakes ended together, and the client gave the silent successor up. It now has 200 calls open at a time.
In one more run the event came after 1.6 s, the heir led after 13, and the job resumed after 23: no sooner, since the heir has one share of the cores among 2,000.

## Lost nodes, and old stores
The keeper starts nodes again only while a coordinator answers. Nodes that have all gone may have been stopped by a command that the keeper did not hear.

`tessel clean` at first searched near the old path for a job that had been moved, and took it for gone otherwise. [That lost saves](bugs/clean_takes_a_moved_job_for_gone.md), so it now needs the job's end or the user's word.

## A swap whose price outran the loss
Two of 150,000 fresh schedules (60003426 and 63022458) named a stuttering machine and never replaced it. A swap's price includes the iterations since the last save, and those grew as fast as the time lost.
Saves every 25 iterations had hidden that. Now, once the loss is twice the cost of starting, the coordinator hastens a save, which takes them out of the price. It does not for a slow disk, where saves are the trouble.

## `status`
With 250 machines on a few cores it listed none. It went on shaking hands with every node while it waited for the coordinator, and gave up after 3 s. It now asks the coordinator first, calls few others once that has been named,
and then waits a second more for each 16 machines. On four busy cores it listed 252 in 2.8 s.

A worker stores its step's number in shared memory, and its node looks once a second. So `status` can show the line of a worker that is stuck, without a clock in the worker.

## Long runs
`bench/failures/hour.py` on `rays` with 3 million nonzeros, on two busy cores, ran for 35 minutes under 34 faults. It gave the undisturbed bytes, at 97% of the speed of a calm run beside it.

Of 1,460,000 fresh schedules on three successive builds, only seed 420517448 failed. The last 120,000 came after its fix. The news of an input was dropped on its way to the client while the coordinator was frozen, and later lines got through before either end knew of the break.
The real mesh should report such a break first, but nothing in the protocol said that it must. Lines now carry the count of inputs that were told, and a client that has heard fewer attaches again.

**The whole hour.** With the code of 553321d5, before its rebase, `rays` with 8.5 million nonzeros ran for 61 minutes under 60 faults of all nine kinds (seed 702666081). It had four simulated machines and two spares, and was given no command.
It gave the undisturbed bytes, in 3,656 s for 3,639. That ratio is no measure of the speed kept: the two jobs shared four cores of a very busy host, so each gained when the other stood.

**A million more schedules.** A million cost about 7,000 s of one core. Of the first 320,000, seed 2084761776 failed, with no harm to an answer. A stuttering coordinator resigned, and one node heard of it a second late.
The successor began without that node, so the slow machine had to work on, and the epoch failed. Now a successor to one that has resigned waits up to 7 s for nodes that say that they still follow another (5ba62ed3).
After that, 1,001,000 fresh schedules from seed 3212870000 upwards were clean, with 2.7 million failures in 29,700 simulated hours. So were 100,000 lives. The simulator does not play a rolled-back directory that has tunables; only a test with real processes does.
