# Tunables

**Problem.** Raising a limit from 100 iterations to 200 was refused, since a parameter is one of a job's terms. A value that changes must not break what recovery rests on:
the log and the publisher both assume that a replay repeats every line and every write, by its number.

## Where a change falls

Only the last of these was built.

| Option | Verdict |
|---|---|
| At the last save | The log may have 50 iterations beyond it, made with the old value. The replay's lines would be dropped as repeats, and a staged file with old values could be published |
| 50 iterations after the last save | Safe, but too late for a limit that is raised at 90 of 100 |
| Running workers agree at a save, and the checkpoint is the record | No restart. But a job that finished on a saved iteration needs a second, different checkpoint of that iteration, and the protocol takes two such for equal |
| The change counts as an iteration of its own | That mends the last, but operators lay regions out again by iteration numbers, so bits would differ from a straight run's |
| **A coordinator places it when an epoch begins, beyond all known lines and writes** | Chosen. Workers get the whole list at their start, and need no agreement. A running job pays one recovery |

The client syncs the place before any worker starts with it. So no save need be forced after a change, and a run from the start repeats it too.
A checkpoint does not count the changes that it holds: they are all made again, in order.

Workers usually run on beside a save, so a change would seldom have fallen on the saved iteration. For a change, and in the stop of a tunable job, the gate's limit is lowered to the save.

Lines after the last iteration are beyond every place. So is a line that is printed just before a failed `assert`. Rank 0 therefore tells how many lines and bytes close the job, and the next change cuts them from the log.

## Who agrees on the place

At first a coordinator took the places from its own last `Adopt`, and told the client of a new one as soon as it had picked it. The guess was that this could go wrong only if every informed node restarted.
Staged in the simulator (`tests/unit/simulator/tuning_test.cpp`), it took much less:

| With the client gone | Runs that were wrong | One of them: recorded, and made |
|---|--:|---|
| A spare that had missed the epoch coordinates | 10 of 10 | 94, and 199 |
| The coordinator dies once the client has the place, before `Adopt` is out | 12 of 20 | 26, and 315 |
| The client never hears of the place, and later all nodes restart | 29 of 100 | 174, and 27 |

None is wrong now. The one cause was that the places were no part of the value that Paxos agrees on.

| Option | Verdict |
|---|---|
| Every epoch of a tunable job needs a client | A job could not recover while its submitter is down |
| The places in the stored record | Not built. It changes the store's layout, and an archive has no record, so the client would still have to sync them first |
| **Promises carry them, and an epoch with a new place awaits the client's vote** | Chosen. It reuses the vote that breaks ties, and costs a change two more syncs on the submitter |

A fourth fault showed on the way. If no command heard a change being made, a resumed worker reported the place's iteration, which is too early for a change that waited for lines. The checkpoint now has the true one.

## An old copy of the job's directory

If the directory is rolled back and every node restarts, only the checkpoint knows of a change. We had written that the change then merely got a later place. A test showed worse:
the job went on with the changed value and logged no change, even if the command set the first value again. With a third value, a run from the start gave other bytes.

Refusing would strand the job, and the checkpoint has all that was lost. So workers whose checkpoint has other changes than their epoch say so, and wait. The keeper puts those first in its list,
then whatever else it had, and then any value of the command's that is no longer in force. It attaches again, and the coordinator begins another epoch, as for any list that contradicts its own.

## Writes in an `each`

The iteration of a member's write depends on timing, and a place is chosen beyond all known writes. That does no harm. The write's count always lies between those at the loop's start and end, which are fixed,
and no change is made inside the loop. `test_a_change_falls_after_the_each_whose_members_have_written` holds this; it needed no fix.

## What follows it

The runtime writes the variable at an `Iteration`, whose effects say so. No pass needed a change: `defer_updates` and `rotate_loops` already keep copies of what a loop writes.
Arguments and loops' upper ends are computed again after each `Iteration`. A `let` does not follow, since it is the way to keep a value, as `lsqr` must its damping.

## On one machine

At first a change simply fell on the restart point, whose record had the first values and the changes. Now [they are facts there too](one-history.md).

## Left out

- On one machine a job must be stopped for a change.
- The simulator's random schedules have no changes. Only its staged tests do.
