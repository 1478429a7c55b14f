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

With eight members a process, the last ones dealt leave about a tenth of the time idle, and nothing knows their lengths beforehand.
A loop that runs again deals its last four members a team longest first, by the lengths that they had. On an idle machine of 32 cores the sleeping members, whose lengths changed by up to 5% between runs,
kept it 89-92% busy the first time and 98-99% after that (three seeds). One team keeps to the members' order, so that an endless member still cannot hide an earlier error.

A profile of the same shots under `iterate` puts 27% of the gradient in two statements that add 200 terms each to the field. They run as sums by key, with a pass over all of it. Their terms are `f64`s and the field is `f32`.
With the terms written as `f32`s, the gradient takes 1.10-1.25 of the twin's processor time (two pairs).
A scatter now takes `f64` terms, and the gradient as written takes 1.22-1.25 of it (two pairs, on a host with a load of 600).

## Teams: `on K tiles`
Members that are fewer than the processes left the rest idle, and one too large for a process could not run. A member was a job already, so it only had to get more tiles and workers.

| Question | Chosen | Dropped unbuilt, and why |
|---|---|---|
| How do a team's threads talk on one machine? | Through a shared memory of their own | Through their main threads: two wake-ups and two copies for each message |
| And between machines? | Through their main threads | Connections of their own: a second port for each worker, and a second way to notice failures |
| How are bits kept? | Each member starts with no layouts | Keeping the engine: a region borrows the cuts of those before it, so the bits would show which members a team had run |
| Who holds a long member's state? | Each worker its own tiles; a bulletin says which copy counts | The leader: it would need the memory of the whole team |

Eight shots of 2,000 wave steps on 1,000², on 32 processes of an idle machine; seconds in the loop, median of three:

| | `for` | `each` | `on 4 tiles` | Wider |
|---|---|---|---|---|
| One machine | 0.39 | 1.29 | 0.39 | 0.37 on 32 |
| Four simulated machines, with checkpoints | 1.71 | 1.05 | 0.50 | 1.17 on 16, across two machines |

So on one machine a team is as fast as a job. Starting afresh costs 0.4 ms a member, besides its copies and operators. No team has run on separate hosts.

`tests/random/compare.py 41 --teams` makes 24 MB of kernels, with `on` or without, which GCC had not built after five minutes. The suite's seeds stop before it, and the cause was not looked for.

## Not built
- A team sets up an outer operator again for each member, and each of its workers holds all of an outer sparse array.
- Workers that are left over from the teams stay idle.
- `--profile` shows the loop as one step, and `explain` gives no warnings for its body.
- Members' files are all written through rank 0.
- A member whose machine alone cannot read an input ends the job with an error. Outside an `each`, a spare would take over.
