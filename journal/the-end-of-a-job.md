# The end of a job

## The problem
The coordinator told the client that the job had finished, and then dismissed the nodes. If it was lost in between, they took that for a failure and ran the last iterations again,
writing outputs that the user already owned. A random test had [seen it happen](what-is-saved-and-when.md). The first cure was a mark in the job's directory, which helps only if the machines share that.
The simulator could not see it, because a schedule stopped when the client heard the end. Now it goes on for 8 s with no mark, and a `dusk` schedule loses machines within a few round trips of the end.

## Options
| | Outcome |
|---|---|
| Dismiss the nodes first, and tell the client when most have gone | Not built. If the coordinator dies then, nobody is left to tell the client |
| Write the end into the record | Not built. It is a sync on every holder at the end of every job, and a finished job may be run again |
| Halt half of the voters first; a halted machine votes only beside a client | 9 of 50,000 schedules still began an epoch. Some halted nodes were restarted and forgot, beside a holder that had missed the end. In others a coordinator counted on a client that had since gone over to another |
| **Halt all holders and a majority, and ask the client just before an epoch that needs it** | Chosen. It costs one round trip at the end and one at the start, and no sync |

Later schedules showed two more gaps. A client stayed with a coordinator that had been cut off, while the halted majority waited for it (seed 412112), so a coordinator that lacks only a client now outranks others.
And a client let others go on, and then heard the old coordinator's end after all (seed 20619), so it now tells that one which epoch it has confirmed.
The second million found an older fault: after the client had sided with each half of a split in turn, the job took the record of the half whose checkpoint the other had since replaced (seed 174005).

Spin checks the rule, and finds either half of it broken: only half of the voters halted, or not every holder.

The price: if a holder is lost in that last round trip, the end is repeated from the last checkpoint. And if the coordinator is lost after it, with no client attached, the others wait for one.

No protocol can rule out a node that freezes with an order in hand, and obeys it after the end. So the mark and the fence among the outputs stay.

## Two halves, and one client
A client that sided with each half of an even split in turn made two jobs that did not need each other (seed 874919). It only answered a question before an epoch, and bound itself when it heard of a save.
The harm was greater than the manual said. Wherever both halves saw the output directory, each took the fence from the other, so a file that is written repeatedly could stay at an earlier version, even with a shared job directory.
After the end, without one, the other half published its next write and then failed to deliver it, for ever. So that earlier version stayed too. A single output got the same bytes.

| Option | Outcome |
|---|---|
| The client refuses the second half once it has answered the first | Not built. A job of two machines would pause if the first half was lost before its new machine knew anything |
| Rank 0 asks the client before each write | Not built. A job must finish without its submitter |
| Rank the fences by the last epoch that a client allowed | Not built. It needs a field in the record, and a half that is outranked by a dead one must find its way back |
| **The client is an acceptor in both phases** | Chosen. It promises, the machines adopt, it accepts, and only then do workers start. By then the new machine has the record, so the job still survives one more loss |

It costs a round trip and two synced files, only in epochs that resume by the client's vote. The referee's excuse for a tie and its exemption for the other half are gone, and so is the model's.
A new `torn` schedule moves the client across just as it votes: the old protocol fails about 140 of 150 such schedules. Spin finds both halves of the rule when they are broken.

The stricter referee then found one schedule in a million with two jobs (seed 86366). A coordinator lost power and was back in a second with an old disk, which beside a new client was half of an old configuration.
The true majority was in reach, but still waited for its dead coordinator. A restart now waits out such refusals. If they are out of reach, nothing can tell that the disk is old.

Machines that the user gives up are a second job that no vote can prevent. For them, rank 0 now makes sure before its first write that the submitter's sign is among the outputs, or that the submitter answers.
Without the sign it had to reach the submitter anyway, so that delays no job. The end removes the sign, and then the fences, and syncs that. What they can do before the end is in the manual.

## The referee's excuses
[A second reading](checking-the-promises.md) found that one excuse, such as a start from the archive, let the rest of a schedule forget any save that no client had heard of. Now an excuse belongs to one epoch,
and covers only the saves before it. After a start from the archive or beside an old disk it covers only what no seated machine's record names, where it used to ask only who had recorded a save in time.
In a million schedules the stricter referee found nothing in the protocol. It also objected to the two halves above (seeds 200099 and 965267), which were excused until they were mended.
And the faults were once more than is promised: a disk was erased after its promise but before its epoch, and a second one in that same epoch (seed 401354).

## Where it stands
The million of commit 2b5564c, seeds 0 to 999,999, was clean: 14,641 simulated hours and 1,344,534 failures. But seed 86366 had been mended on those very seeds, so a fresh million
was run on 602f132, whose protocol is the same. **It gave two alarms, which are open**: seeds 1241779 and 1703770, in 14,651 hours. The protocol before the client's vote gives both too.

In each, the client had heard of no save, a majority was cut off from it, and enough machines with empty disks turned up on its side. They started from nothing, while the majority went on.
The manual has this among the machines that are given up, but here the user asked for nothing. The referee excuses it only if the new job has the later epoch, and it was not loosened.
A cure would be for the client to accept a job's first epoch too, and then to start from nothing only with consent. That costs a sync at every start, and a pause if all machines are replaced before the first save.
It was not built. Nothing that was confirmed as saved is lost here, the new job computes the same bytes, and we would rather recompute than wait.
Seeds 0 to 999,999 were run again on ceebf05, and were clean. The second million was not run again.
