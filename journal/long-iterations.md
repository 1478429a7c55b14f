# Saving inside long iterations

**Problem.** A save could be made only when an iteration ended, and loops inside an `iterate` ended none. So a line search of hours was never saved, whatever `--save-period` said.
Moving `iterate` to the time loops cured that, but one gradient of 297 KB then wrote 11.2 GB, and nothing warned of it.

**Choice.** Every loop's trip offers a save. The offer is taken, as one more iteration, when the work since the last is over an eighth of the period, and over 100 ns for each byte
that would be saved. The second test makes the outer loops, where little is live, come first. Work is reckoned from sizes, alike on all workers. The protocol is unchanged.

Only this was built. The others were dropped on reading the code, so they have no numbers.

| Dropped | Why |
|---|---|
| Workers agree by the clock to end an iteration | Outputs are published by iteration, so a replay must repeat the numbers. It would also cost rounds |
| A checkpoint named by an iteration and a trip | It changes the protocol, its model and what is stored |
| Offers made in lowering, as the other iterations are | Nothing may move past one, so the plans of all inner loops would change. They are made after the passes, where no reduction or product is under way |
| One fixed amount of work | `--save-period 1` would mean nothing, and with an hour's period the limit of 50 would force saves |
| A split at the period, however much is live | A history of gigabytes would be written every minute |

The count of iterations decides when operators lay regions out again, and so decides bits. Work depends on fusion and on the period, so splits are left out of that count.

## What the first version missed

| With | What went wrong | Now |
|---|---|---|
| Fetching | Whether it pays depends on the processes and on what they have kept. Its second version added work, so a replay could split elsewhere | Only the first version counts. Work is a whole number, so its order does not matter |
| The scheduler | It put a round after the loop that followed the sum. That loop then had no offer, and was never saved | Nothing is scheduled past a loop of the user's. No plan of 157 examples and benchmarks changed |
| Another period | Only checkpoints kept the first. A run from the start would number its iterations anew, and changes are placed by those | `job.json` keeps it too |
| Tunables | The passes take it that none changes inside a trip. And a finished job goes on from its last iteration | A change waits for the trip's end, also on resuming. No split may be the last iteration of such a program |
| Exports | An offer had no names and no epilogue, and stores may pass a loop | Lowering makes the offer, and the loop carries it beside its body. What a pass has moved past it is left out |
| Restart points | Work was reckoned only in a job that saves | They split too |

A step's work is reckoned only if a split may come before the next counted trip ends, so the main job's loop reckons none. Callgrind's instructions for one iteration
of its `latency` shape, on one process with restart points, from runs of 100 and 300 iterations:

| | In the executor | In all |
|---|--:|--:|
| Without splits | 3,696 | 9,941,833 |
| With them | 3,755 | |
| And with the plan's length read once | 3,636 | 9,941,744 |

**Checked.** 80 random programs, split at every trip and resumed on other processes, gave the same bits and the same count. 160 random loops were exported at splits, and had the interpreter's values.

| On 3 simulated machines, on a busy host; one run each | Without checkpoints | With |
|---|--:|--:|
| `waveform_inversion.tsl`, 461 x 161, 6 shots, 3 iterations | 5.9 s | 4.7 s |
| `travel_times.tsl`, 128 sources, 128^2, 73 saves | 15.4 s | 15.2 s |

The noise is greater than a tenth, so these show only that the factor of 2 to 3 is gone.

## What a second reader changed

| Fault | Options | Now |
|---|---|---|
| After a save at a split, a tunable could not mend a failure later in that trip, so the job was stuck | Keep the trip's first save too: a change to the protocol. Never split a program with tunables: those are the long ones. Change it at the split: the passes have moved its uses | No split comes before a trip's last use of a tunable, so nobody can tell that the change waited. A limit or a tolerance in the loop's head bars nothing |
| A spectrum that was live across an inner loop no longer stayed transposed | Drop that loop's offer, or transpose on every trip | It stays transposed, and a split moves it back |
| The new counters changed the bytes of a checkpoint's `Control`, by which a later build exports | Make the kept job of format 1 anew | They are a piece of their own, which an export does not read |

## Left open
Saves by the clock [now cover most of these](bugs/some_loops_offer_no_save.md).

- A slow extern function, or a loop of many thousand trips for each index, is taken for far less work than it is.
- Work may also be overrated, by nested loops for each index that end early. Saves then come sooner than they need.
- A trip is not split before its last use of a tunable. And once it is split, lowering its loop's limit cannot undo it.
- A plain loop of the library's has no offer if a reduction is under way around it.
- A single statement is never split. Nor is a private loop whose indices make their own trips.
- `explain` guesses the sizes of inputs, and leaves sparse arrays out.
