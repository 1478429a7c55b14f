# One history

**Problem.** A search of 074b70fd found no byte changed by plain faults, but 46 bugs in what surrounds them: a tunable, a second command, a copy, a move, an upgrade.
Lines, files and restart points each had their own idea of how far a job had come, and a job on one machine had a second, weaker copy of the keeper's rules.

| Rule | Where it is decided |
|---|---|
| The checkpoint is of the log's history | `job::is_of_history`; for a directory that lacks a change, `Watcher::recall` |
| A change follows what cannot be taken back | `Frontier`, and the publisher's log |
| What is taken back is taken back whole | `SavedOutputs::put_back` for files, and `make_room_for_changes` for lines |
| A superseded run changes nothing | `JobState::is_superseded` |
| Status 0 means that all is published | `Publisher::finish`, with its counts |
| No result is computed again unasked | `life::rerun_of` |
| One machine is like many | `settle`, `finish_publishing`, `BuildHold` |

## The files of a failed job

| Option | Verdict |
|---|---|
| Do not publish a tunable job's unsaved writes | Not built. The file that a program writes just before its `assert` fails is the one that its user wants to see |
| Put the change after them | The job would fail again before it came to the change |
| **Publish them, and keep what they replace** | Chosen. It costs a link, or a copy, and a hash of each such file |

The files are put back whenever such a job resumes, also without a change. Otherwise it saves an iteration later, fails again, and the kept versions are of the wrong save.
The unsaved writes are published as copies, since a checkpoint may list a write whose iteration is not below the saved one.

After a kill nothing is taken back, because nobody has recorded what the job left, and so a user's edit could not be told from it. The change follows the frontier instead.

## A directory that was put back

The first version took a missing count for one that had fallen. Three tests failed, rightly: the manual lets a user move the whole output directory away.
Now only a lower count is a backup, and the output directory gets its count when the job begins. A backup from before that passes for a removal, and the lost files are only named.

## A limit that comes too late

Finding the iteration at which a loop was left would need the compiler, the snapshot and the summary to carry it, and a checkpoint at or before it. We chose a static test, `spent_tunables`, and a run from the start.
It is wrong on the slow side: a later loop that never ran costs a run from the start too.

Two guesses were wrong, and a check of the fix showed both. Placing the change where the previous one fell missed a loop that was over by then. Making the whole change at the start moved its other values too.
Now only the late tunables get new first values, and every other change keeps its place.

## Restart points

A point that does not fit the command is refused. One whose input or library has changed, or that is damaged, is not: 0.2.0 documents a run from the beginning there, and its result is right. The point is renamed, not removed.

A job on one machine now keeps the publisher's log. That costs a third sync for each write, and a few at its end.

## Checksums

They are in the facts' names, so one listing still reads them all. A name without one is of format 1. Stores did not change, so they keep their number, and the directory has its own.

## What was not done

The review proposed one fact for a history's lines, writes and changes, and a simulator that runs `Visit::prepare` with the real publisher. Neither was built: the simulator only gained keepers that lose their lock.
In its place `tests/launch/test_random_lives.py` gives real jobs seeded kills, stops, errors, changes, lost disks and reruns, and checks the files against the log. 24 seeds were clean.
