# What a record of arrays means, and what a signature sees

## The problem
A search of 074b70fd found about twenty short programs that gave a wrong number with status 0, in the interpreter too. Nearly all had one of two causes.

- A formula with a record in it is checked once for each field. Each construct guessed, from counts and sizes, whether a tuple lay along the fields or inside each element.
- A name in a default was put in scope only if a walk over the text found it. One that was missed became the top level's.

## Records
| Design | Outcome |
|---|---|
| Give each formula its type, then expand it field by field in a step of its own | Not built. The checker types an expression while it emits it, and builtins, shifts and reductions take syntax, so this is a second checker. It would also need every rule below, since the bugs were in the rules |
| Keep the turns, and state the rules | Chosen. `explain` is the same as before for all the repository's programs but two tests of records, and for 1,100 generated ones |

The first design [was built later](names-and-fields-once.md), and the rules stayed until [one refusal](one-field-or-all.md) replaced those for reductions and calls. They were each in one place:

| Question | Rule | File |
|---|---|---|
| Is `(a, b)` one array? | Only if no item is a group, and the regions are evidently one | `tuples.cpp` |
| Is a plain tuple shared out? | Beside a field's data, yes. Beside a measure of its region, no. If both levels suit, it is refused | `shared_tuples.cpp` |
| Which level does `.0` take? | If both suit, it is refused | `ambiguous_tuples.cpp` |
| Does a reduction over `R` join the fields? | Unless it uses an index of one | `reduction_uses.cpp` |
| In what order does a statement work? | All masks, then calls, then reads, then stores | `parallel.cpp`, `early_reads.cpp`, `field_stores.cpp` |

Where a program of 0.2.0 could have meant either reading, the new rule is a refusal, and not the other reading. `size(R)` under `[R]` is the plainest case: a taper needs the field's size, and a mean needs the total.

## Names
Resolving every name to an id in the parser's tree was also [built only later](names-and-fields-once.md), because whether `i in R` declares `i`, and whether a variable hides a function, depend on what the names stand for.
Instead a miss can no longer reach the top level. Every parameter and generic that a part of a signature can see is in its scope, bound or marked `unbound`, and a closure keeps the meanings that it had at its declaration.
 Splitting renames only a generic that is an item of the brackets, and the `x` of `like(x)`.

## The tests
`tests/random/same_meaning.py` compares each program with a plain spelling, in which records are separate arrays and defaults are passed by hand. Other spellings name a part with `let`, or add a global for every local name.

| From seed 200000 | Seeds of each kind | Spellings that differ: records | Signatures |
|---|--:|--:|--:|
| 0.2.0 | 500 | 709 | 300 |
| Now | 10,000 | 0 | 0 |

Now 16% of the spellings with records are refused, since the generator writes ambiguous ones on purpose. An earlier campaign showed 15 differences that were the generator's own mistake:
it showed a tuple with reordered names by position.
