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

The question to the client also narrows an older gap, in which both halves of an even split believed that the client was theirs.
One gap is left, and is in the manual: a client that has sided with each half of an even split has made two jobs that do not need each other (seed 874919). Refusing the second half would pause a job
of two machines whenever the first is lost soon after. Nor can any protocol rule out a node that freezes with an order in hand, and obeys it after the end. So the mark and the fence among the outputs stay.

## The referee's excuses
[A second reading](checking-the-promises.md) found that one excuse, such as a start from the archive, let the rest of a schedule forget any save that no client had heard of. Now an excuse belongs to one epoch,
and covers only the saves before it. After a start from the archive or beside an old disk it covers only what no seated machine's record names, where it used to ask only who had recorded a save in time.
In a million schedules the stricter referee found nothing in the protocol. It was too strict in one way: a client may side with each half of an even split in turn, and neither half then owes the other anything (seeds 200099 and 965267).
And the faults were once more than is promised: a disk was erased after its promise but before its epoch, and a second one in that same epoch (seed 401354).

The million of commit d5a39ae, seeds 0 to 999,999, was clean: 13,987 simulated hours and 1,238,080 failures.
