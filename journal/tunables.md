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

The place travels to the client ahead of the lines, as inputs do, and is synced there before any later line is taken. So no save need be forced after a change, and a run from the start repeats it too.
A checkpoint does not count the changes that it holds: they are all made again, in order. A count would make an old copy of the job's directory skip its next change.

Workers usually run on beside a save, so a change would seldom have fallen on the saved iteration. For a change, and in the stop of a tunable job, the gate's limit is lowered to the save.

Lines after the last iteration are beyond every place. So is a line that is printed just before a failed `assert`. Rank 0 therefore tells how many lines and bytes close the job, and the next change cuts them from the log.

## What follows it

The runtime writes the variable at an `Iteration`, whose effects say so. No pass needed a change: `defer_updates` and `rotate_loops` already keep copies of what a loop writes.
Arguments and loops' upper ends are computed again after each `Iteration`. A `let` does not follow, since it is the way to keep a value, as `lsqr` must its damping.

## Left out

- A job without checkpoints cannot be changed.
- A stale coordinator that never heard of a change, and runs on while no client can reach it, may save beyond the change's place. The change is then made at that save, and not where the log says.
  That needs every node that had adopted the change to be restarted before the next save, while the stale one survives. The simulator has no changes yet.
