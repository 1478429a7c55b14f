# A reduction's state can be kept

**The problem.** A new user's Markov chains needed a running mean, variance and histogram for each cell, and wrote all three by hand. Their draft had `var running: [Cells] histogram(8, 0, 1)`, which was refused. That spelling is now the feature.

## Choices
| Question | Options | Chosen |
|---|---|---|
| Where | A new kind of value in the compiler and the runtime; or an expansion in the checker | The expansion (`check/kept_states`): a record, and a pure function for each step. Saves, exports, files and the interpreter needed nothing |
| How to add | `add(s, x)` and `merge(s, t)`, with a new expression for the state of a region; or `+=` | `+=` already means "all updates count" where indices collide. So one state under a prefix is a whole reduction, and `s[key] += x` one by key |
| `index` | A hidden count of elements; or an input | An input. Joining two counted states would have to shift the places inside the right one, which only its author could do |
| Parameters | Kept in each state; or part of the type | The type, so they must be constants. A histogram for each cell carries no edges, and two with other edges cannot be joined |
| Fields | Visible, or hidden | Hidden. Arithmetic goes field by field, so `2 * s` or `sum(states)` would have been wrong in silence |
| `each` | Totals by `combine`; or a refusal | A refusal, for now. The members' totals know only a few fixed operations |

The referee (`tests/oracle/test_kept_states.py`) has no states: it keeps each one's list of elements, and applies the definition. It found nothing in 82 random programs, and nor did an independent trial of 31.

## Speed: the target of 1.2 is missed
`bench/everyday/programs/running` on one process against one thread of its twin, in processor seconds, as the median of three. The machine was heavily loaded, which moves those that wait for memory by a third.

| | Cells | Tessel over the twin |
|---|--:|--:|
| `top_k(8)` | 3,000; 200,000 | 1.1; 1.4 to 1.9 |
| `moments` by key | 5,000 | 1.6 |
| `histogram(64)` | 3,000; 200,000 | 2.5; 2.2 |
| `moments` | 200,000; 4,000,000 | 2.5; 4.3 |

What each change gained by itself:
- **A large element is updated where it lies** (`emit/in_place`), and is not prefetched whole. Before, each update of a hand-written histogram copied its 512 bytes twice. Against 0.3.0, in turn, 30 million updates took 0.4 s for 1.15 with 3,000 cells, and 1.5 s for 1.5 with 100,000, where memory is the limit.
- **Small states are stored as one array for each field** (`lower/record_fields`): 2.19 s to 0.61 for `moments`, and 0.80 to 0.48 for `variance`. GCC makes no vectors of five-field records. The rule is narrow (the element goes whole through a function, in an `iterate`), since other arrays of records have not been timed with it.
- **The bin is found without a branch:** 1.2 s to 0.6. NumPy's edges need a comparison that is true half of the time.

What is left:
- The twin of `moments` keeps two numbers for each cell and one count for all. The library's keeps five, for a pivot and for infinities, and divides for each cell. A twin with a count for each cell takes 1.35 times as long. Seeing that all the counts are equal would remove a field and the division, as `lower` does for columns.
- A histogram's bins [are now found in vectors](bands.md#what-each-change-gained), which halved its time.
- An array of states that is passed to a function, written whole or shared with an `each` stays an array of records.

## Trips that are put off
**The problem.** With 4,000,000 cells, a trip of `moments` moves 80 bytes a cell for the twin's 32, and took 2.2 ns a cell where it takes 0.5 in cache. The cause is general: a loop in which each cell keeps to itself passed through memory on every trip.

| Option | Why, or why not |
|---|---|
| Drop `total`, or keep one count for all cells | A fifth of the bytes each, and stored states would change their form. Not built |
| [Replay](replay.md), extended to one dimension | Tried on a grid of 2,000 by 2,000, where it already applied: the kernels took 0.93 s at depth 1, 1.17 at depth 2 and 1.40 at depth 3. A dry trip still reads all, and computes it twice |
| **Put the trip off** (`runtime/put_off_trips`) | Chosen. A sweep that only stores has no sums to give, so a trip need not run at all. It leaves a copy of the frame, and up to 16 such run on each block in turn. Replay's rule for catching up serves unchanged |

Processor seconds of whole commands on one process, three runs in turn, on a Zen 5 under heavy load. Every checksum was the twin's.

| | Cells, trips | Twin | Before | After | After, over the twin |
|---|--:|---|---|---|--:|
| `moments` | 4,000,000, 300 | 0.61, 0.63, 0.73 | 2.03, 2.13, 2.35 | 0.57, 0.58, 0.59 | **0.9**; it was 3.4 |
| `moments` | 200,000, 6,000 | 0.24, 0.25, 0.26 | 0.60, 0.61, 0.62 | 0.58, 0.61, 0.62 | **2.4**, as before |
| `histogram(64)` | 200,000, 400 | 1.03, 1.06, 1.13 | 0.59, 0.59, 0.67 | 0.50, 0.51, 0.53 | 0.5; it was 0.6 |

On a Zen 3 with some other tenants, the wall time of 4,000,000 cells fell from 1.64 s (1.45-1.90) to 0.80 (0.79-0.87) on eight processes, and from 1.71 (1.60-1.75) to 1.29 (1.17-1.44) on one. The twin did not run there, so those answers were not checked.

**So 1.2 is met only where the twin waits for memory,** and it does not block its own trips. In cache the five fields and the division still cost 2.4 times its two.
Nothing is gained if the loop needs the arrays on every trip, or changes what the states take, as in `seen += u` beside a stencil on `u`. Nor if a step can fail, or has a loop that is not evidently short, as `top_k` has.

- It was first built on the list of replayed arrays. A histogram's update is [deferred](deferred-updates.md), and so on no such list; the sweep now has a flag of its own.
- The first version silenced the hint about subnormal numbers on a busy machine, since calls that did no work were timed as free of them. An old test caught that.
- Six bugs were planted, here and in [the keyed tables](keys-and-members-in-the-loop.md#tallies-and-tables-that-turn-crowded), and five were caught at once. Rows remembered from another trip needed a test of their own.

## `gradient_test`
One fixed step fails on a large offset or a cliff, and the step that agrees best with the gradient would flatter a wrong one. So steps shrink by eight until the *gap* stops changing, which does not depend on the gradient's error.
Each element moves by a share of itself: with one scale for a record, a field of 0.02 beside one of 3,000 would leave its domain, or go untested.

`adjoint(f)` came later: see [derivatives](derivatives.md).
