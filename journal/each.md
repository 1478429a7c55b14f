# `each`: members that run side by side

**The problem.** A waveform inversion as first written, a function for one shot summed over the shots, was refused. The accepted spelling put the shots in a leading dimension,
in batches, and took 2.2 times as long as a C++ twin that gives each thread a shot. Shots of different lengths could not be written at all.

**The design** is in [the README of `runtime/members`](../src/runtime/members/README.md). Only this one was built. The others below were dropped on reading the code, so they have no numbers.

| Question | Chosen | Dropped, and why |
|---|---|---|
| How is an update recognised? | `assign` marks the target and its read, and the marks survive outlining and scatters | Matching the checked tree: `+=` on a tuple, by key or in a loop for each element has many shapes |
| How is the body compiled? | By a copy of the lowering's builder, so inlining, constants and equal regions are known | A second checked program, which would have to learn all that again |
| How does a member hold `T[s, ...]`? | In an array over the whole region, whose other pages are never touched | An array over one row: `size(T)`, borders and recursive functions would see the wrong region |
| Who writes a member's file? | The job, at the member's turn, from values in the contribution | The member: its files would need stages, numbers and deliveries from every worker |
| What is an iteration? | A group of members, plus the longest member's own iterations in each wave | A tenth of a second. See below |
| How is a long member saved? | It copies its own state, at most 10 MB a second and every 20 ms | Pausing it for each save, which would wait for ever on one that has left its `iterate` |

**The wrong guess** was that iterations could be timed, since only saves count them. They also decide when an operator may lay a region out again, and so bits, and the publisher orders
a lost epoch's writes among the new ones by them. They then counted only as they were applied, and [a failure could cost any number of them](bugs/finished_members_are_run_again.md). Now they count as they finish.

**A bug that the tests found.** The copy of an outer array was handed over with one run of the loop. A worker that was dealt no member in that run had no copy in the next, or a stale one.

## Figures
All are from three cores of a machine whose load was 30 to 300, so they are rough.

| | Measured | Target |
|---|---|---|
| 256 members that sleep for 50 to 500 ms, on 32 processes; four seeds | 85-89% busy | 90% |
| The first of those (85%), with checkpoints on four simulated machines | 88% | |
| 256 stencil members of tenfold lengths, on 3 processes; one run | 96% busy | |
| A million members that add to a number | 0.09 s | |
| A million that also store an element and add to a histogram | 4-5 s | |
| The gradient, 461 x 161, 16 shots, 1,500 steps, on 3 processes; three pairs | 1.95-2.35 s against the twin's 1.44-1.86 s; 1.5 in processor time | 1.3 |

With eight members a process, the last ones dealt leave about a tenth of the time idle, and nothing knows their lengths beforehand. A loop that runs again could deal the longest first.

A profile of the same shots under `iterate` puts 27% of the gradient in two statements that add 200 terms each to the field. They run as sums by key, with a pass over all of it. Their terms are `f64`s and the field is `f32`.
With the terms written as `f32`s, the gradient takes 1.10-1.25 of the twin's processor time (two pairs).

## Not built
- `on K tiles`, for a member that needs several processes. It is refused.
- `--profile` shows the loop as one step, and `explain` gives no warnings for its body.
- Members' files are all written through rank 0.
- A member whose machine alone cannot read an input ends the job with an error. Outside an `each`, a spare would take over.
