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

## `gradient_test`
One fixed step fails on a large offset or a cliff, and the step that agrees best with the gradient would flatter a wrong one. So steps shrink by eight until the *gap* stops changing, which does not depend on the gradient's error.
Each element moves by a share of itself: with one scale for a record, a field of 0.02 beside one of 3,000 would leave its domain, or go untested.

`adjoint(f)` came later: see [derivatives](derivatives.md).
