# Resolving names once, and typing a formula once

## The problem
[The first fixes](what-a-record-means.md) kept both causes. Names were still looked up by their text after a function had been split or lifted. A formula of records was still read anew for each field, with the present field as state of the checker.
Six bugs were then found in closures over records, three of them made by the fix before.

## Names
`resolve.cpp` walks each file once, after parsing. A declaration gets an id. A use gets the ids of all the declarations of its spelling that it can see, innermost first. Scopes are keyed by id.

This had been put off because two rules seemed to need types. That was a wrong guess:

| Rule | How it is resolved |
|---|---|
| A variable hides no function, and an untyped parameter may be either | The checker takes the first id of the list that is of the right kind |
| `d in R` declares `d`, unless that is a direction | It always gets an id, which stays without a value if it hides a direction |
| A function sees what the top level declares before its first call | Only an id of the top level may be passed over for lack of a value. For any other, that is an error |

Gone with it: the made-up import aliases and the renaming of a record's types, a closure's table of outer meanings, the `unbound` stand-ins, two scopes that only hid records, and a second copy of the rules of scope in the search for free names.

## Formulas
| Design | Outcome |
|---|---|
| A type checker of its own for shapes | Not built. The shape of a call or a tuple needs the whole checker |
| Check once for the type, throw that away, and expand every field | Not built. Each call would be instantiated twice at each level of calls |
| **Keep the typing run as the first field, and expand the others** | Chosen: `formulas.h` |

Typing records what each part is. Expansion writes that into a copy for each further field, and nothing is decided again. The present field, the two counters of turns, and the flags that had to be reset for each turn are gone.

Deciding once showed what the turns had hidden. `m * (a, 5)` used to be an array of pairs in the first turn, and in the second a pair of fields only if the other reading failed: see [the bug](bugs/number_in_a_tuple_stretches_a_field.md).
A tuple that turns out to be shared out is now a group for all the fields, and the formula is typed again.

Left: `(0, b) * m` is refused if `b` has fewer dimensions than the first field, since the error comes before the tuple is seen to be shared out. `m * (0, b)` works.

## An index of one field
| Design | Outcome |
|---|---|
| Narrow what a callee sees to the one field | `norm(x)` in it became that of one field |
| Narrow only the names that the text seems to use with the index | Three patches, each with a regression. Arguments were still narrowed |
| **Tie the call to the field, and follow the index through the callee's variables** | Chosen: `field_indices.h` |

The callee gets whole records, and the statement's rule holds inside it: what uses the index is of its field, and a reduction that does not covers all. Where only a `var` or an element could carry the index, the program is refused.
A call in it without the index, such as `at(x, 0)`, is tied too, unless it works on whole arrays. That was forgotten at first, and `at(x, k) - at(x, 0)` was refused.
The cost is an instance of the function for each field, and one that is not written out gets every field as a table. `size(x)` in such a function is refused, as it is under `[R]`.

## How it was checked
`explain` gave the same plan or message as before for 2,194 of 2,197 programs: the repository's, the reproducers' and generated ones. The other three had been refused under the old rule for closures.
Two generators were added to `tests/random/same_meaning.py`.

| Spellings that printed a wrong result | Before | After |
|---|--:|--:|
| Fields of different ranks, or numbers, beside tuples: of 596 | 108 | 0 |
| A formula of an index, in closures and functions: of 1,800 | 163 | 0 |

Of the second kind, 416 that had been refused or had failed are now right.

10,000 seeds of each of the four generators then found [one bug](bugs/number_in_a_tuple_stretches_a_field.md), in six programs. Checks by other means found six more, most of them made by this change:
[a default that calls a parameter](bugs/default_that_calls_a_parameter_is_refused.md), [a tuple's type](bugs/tuple_parameters_type_takes_a_global.md), [weights of two ranks](bugs/weights_beside_fields_of_two_ranks_are_refused.md),
[a helper without the index](bugs/helper_in_a_tied_function_gives_every_field.md), [a shared dimension](bugs/total_of_one_side_sees_one_field.md) and [a named record](bugs/function_of_a_named_records_index_mixes_fields.md).
So equal plans for existing programs proved less than they seemed to. After those fixes, no spelling of 10,000 fresh programs differs: 2,500 of each kind, from seed 700000.
