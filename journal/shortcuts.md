# Saving a trip that a change may take again

**Problem.** A tunable cannot change inside a trip. So a save inside a trip that uses one spoilt the way back: a shot that blew up could no longer be mended with a lower `dt`.
Such trips were [not saved](bugs/some_loops_offer_no_save.md), and a job with ten-minute shots that loses a machine each minute never ended.

## The options
| Option | Verdict |
|---|---|
| Save it, and refuse the change | One rule, but a blown-up shot then costs all the days before it |
| Do so only once the trip has been lost twice | The job ends. But whether it can be mended then depends on other people's machines |
| Keep the trip's first state in memory, and put it in each snapshot | Twice the memory |
| Keep an older checkpoint beside the latest, and go back to it | A job only moves forward. The keeper, the ceiling and the publisher would all have to know of two last saves |
| **One checkpoint that holds both, and stands for the earlier** | Chosen |

A **shortcut** keeps every piece of the last ordinary checkpoint where it lies, and adds the later state under other keys (`checkpoint/shortcut.h`). Its point counts as the end of the last iteration, so nothing outside the workers goes back, or knows.
On resuming, each worker asks whether a change falls before the later state. If so it drops that and replays from the base, as it would have without the shortcut. Pieces that both states have, such as inputs, are stored once.

**Cost.** Scratch for a third copy of what the trip changes, and the round that every inner loop of a job without tunables has already, each 20 ms.

## What needed care
- **The base may be up to 50 iterations older than the point.** A worker that replays from it must not report those iterations, or a hastened save would be named that it has passed.
- **A piece that was loaded counts as unchanged.** But the later state and the base can have other bytes under one key, so the stager is told which of the two the worker has passed over. For that reason too a worker keeps no arrays across a recovery from a shortcut.
- **A failed job's change takes back the lines since its last save.** Those are the lines since the base, so their count is stored.
- **A shortcut resets the period,** so the trip's end would seldom be saved, and the files that it writes would bar the next trip's shortcut. The coordinator now hastens that save at once.

An independent check found three more. The gate counted from the shortcut, so a crash in a replay from the base lost up to 99 iterations; a shortcut now moves no limit.
A shot that had read a bad file and failed could no longer be mended, since the later state lists that file; it is now dropped once any input has been doubted. And an export did not say that its values were from inside a trip.

## Writes, and one machine
At first a write since the base barred a shortcut, and one machine made none. So a shot that began by writing its model was never saved.

**Writes needed less than we had feared.** A stop keeps staged files, a snapshot already protects those that it lists, and the publisher already ignores a repeated write, since `--accept-older` repeats them too.
One thing was missing: a save let the publisher remove the older version of a file that the job reads back, which the base needs. After a shortcut it now keeps those. So the client must know a shortcut for one, and the leader always tells it.

**On one machine a shortcut is a second, whole restart point** (`launch/restart/points.h`). We first meant to share the stager's two states, but a resumed run writes new files anyway, and the command must know which state counts before it shows a line.
With two records it simply chooses, by the same rule, and checks the later one's inputs at once. A shortcut there publishes nothing, so an ordinary point follows at the trip's end.

## Not built
- The job's first trip is still saved outright, as it must be if it writes files, and a change after its failure is refused. That loses only the one trip.
- The simulator's workers make no shortcuts. `tests/faults/test_shortcuts.py` tries them with real processes.
