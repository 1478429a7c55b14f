# Saving every program, and finding out when we do not

An independent trial found three faults that 508 random programs through 2,473 recoveries had missed. All lay where those programs could not look:
in call graphs, in loops that the compiler did not count, and on machines with unequal numbers of workers.

## A waiting caller's arrays
A call to a recursive function stacks that function's own names. If the caller is *another* procedure, its arrays stay under their names, and liveness inside
the callee kept only main's. They came back as zeros. One function is enough, because the checker makes an instance for each kind of border.

A live set for each call, kept on the stack, would be exact. We took the simpler rule that inside a procedure all *other* procedures' arrays are live.
It costs little: an array is released after its last use, so one that still has a name is nearly always needed. Scalars were never at risk, since the whole frame is saved.

## Which trips are iterations
A loop that held an `iterate` was never counted, even if that `iterate` never ran. Counting both would make the main job 8,040 iterations. So the end of such a loop's trip
now counts only if no iteration ended during it, which takes one flag at run time.

`for shot in 0..4 { for step in 0..10000 { ... } }` had four iterations, and so no save. The options were:

| Option | Why not |
|---|---|
| Count the innermost loop | `for s in 0..sources` inside a time step would force a save nearly every step |
| Save in the middle of an iteration, by the clock | A checkpoint is named by its iteration throughout the protocol, on disk and in events. Two of one iteration could be mixed |
| Let the clock end an iteration | The count would differ from run to run, and files' versions are numbered by it |
| **Count every hundredth inner trip** | Kept. It is the same in every run, and costs a save every 5,000 trips |

Inside an `iterate` nothing else counts: there the user has said what an iteration is, and a failure can cost the whole of one.

## Saving by the clock
Workers agree on the next save without talking, because the news of one save names the next. A clock does not fit that: 25 iterations may be a day.

- *A shorter interval from the measured pace* knows nothing before the first save, and misses a job that turns slow.
- *A vote among the workers* puts a global round in every iteration of a stencil that has none, or else misses the same change of pace.
- **The coordinator's clock** was kept. After `--save-period` it closes every machine's gate, hears the furthest iteration that a worker can then end, and names that one.
  It costs two trips through the tree once a minute, and nothing otherwise. A stop does the same, so it saves at once. A quarter of the simulator's schedules hasten most of their saves.

The first version also changed what a member believed to be saved, and a successor announced a save that had not happened. The simulator found it within minutes (seed 5540).

## Workers that decide differently
A row sum chose between two collectives by the number of stages in *this worker's* routes. That was the only decision in `comm`, `data` and `runtime` that a search for uses of
placement, own tiles and clocks found to rest on one worker's view. Reading is weak evidence, so `TESSEL_LOCKSTEP=1` now compares each worker with its neighbour before every step (the step, the scalars,
how each array is stored) and at the start of each collective (its place in the source, its sizes). About 430 tests of the language, the runtime and sparse arrays passed under it at the first try.

I assumed that every collective begins by taking a tag or with an all-reduce. With the bug put back the check hung too, since the keyed exchange had taken its tag earlier. `Team::routes` now checks as well.
A branch that leads to a wait with no check before it would still hang, and be found only by a test's time limit.

## Random call graphs under faults
`tests/random/interrupt.py` makes programs of mutual recursion, `inout` and returned arrays, nested loops, histories, solvers, and files that are read and rewritten. It runs them on uneven machines, twice
kills a worker or a machine or stops the job, and compares all that is printed and every file with an undisturbed run.

- **The workers strike themselves**, through an `extern` that each iteration calls. So there is no sleeping and no polling, and a job cannot outrun its faults. A run takes 0.6 core-seconds.
- **Branches depend on a parameter**, so a program that is compiled once (1.7 core-seconds) takes another path in each run.


CI makes 900 runs of 500 programs. With the recursion bug put back, 6 of the first 40 programs failed in one run each. With the deadlock put back, 3 of the first 13 did.
That one first went unnoticed after row sums had come to stay on their tiles: the test no longer reached the decision, and now sums across tiles.

| Build | Programs | Runs | Recoveries | Differences |
|---|---|---|---|---|
| eb3d0f2, before saves were made smaller | 80 | 3,200 | 6,397 | 0 |
| f807ef6 | 130 | 6,428 | 12,847 | 3 |
| fbe2ccb, with the mend below | 79 | 1,975 | 3,949 | 0 |

Then seeds 10,000 to 30,000 were run once each: 9,457 on 532a1bc and 10,600 on a63504d, the two ranges overlapping a little. They made 40,114 recoveries, with no difference.

**All three differences were one bug**, on a heavily loaded machine: an empty fence file was left among the outputs, made 0.2 s *after* the job had ended. So a new epoch had begun, most likely because the other machines lost
the coordinator before they heard of the end. No output was harmed, but a rank 0 that makes its own fence may publish, and could have put an earlier version of a file over the last.
Now it looks for the submitter's mark of the end, before and after it makes its fence. That helps only where the machines share the job's directory; [the-end-of-a-job.md](the-end-of-a-job.md) mends the protocol itself.
