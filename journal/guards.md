# A verifier that sees guards, and no errors at skipped zeros

## The problem
Of 579 bugs, 64 were about guards, skipped errors and the choice of storage, and a fix caused 14 of those. Whether code may leave its `if` was asked in 46 files,
and never by the verifier. So a pass that forgot to ask gave a program that hung or failed falsely, and only on inputs where the guard is false.

## Marks
Lowering ends by marking each operation that can fail or hang with the list of guards around it (`ir/guards.h`): branches, loops, tests that leave, assertions,
a sweep's indices, masks, conditions, and for a subscript without a check its variables. The mark is a field of the expression, so every copy has it and no pass
had to learn of it, but for the one that turns a mask into a select. After each pass the verifier walks the program once and looks each guard up.
The loop IR has only masks and conditions, so there it counts them.

| Choice | Why |
|---|---|
| A branch is named by its condition's variable | `branch_rounds` builds new `If`s from old ones, and would have had to copy a number |
| A condition is named by its select, and not by its own root | Substitution replaces the root when it is a read of an array |
| What can only fail may overtake an assertion | Either error is a true one, and the scheduler does it |
| Rounds have no mark | They leave their branches on purpose, and then combine identities |
| Checks in the version of a statement that runs over a list need only that version's branch | `hoist_tests` moves the whole choice, and the indices were listed |

`tests/unit/compiler/guards_test.cpp` makes by hand the moves of six old bugs, and five more, and the verifier sees each. No program of the language, compiler or sparse tests
trips it, so it found no new bug.

**What it cannot see.** About two thirds of the old bugs were in lowering itself, which computes part of a statement beforehand. Marks on the checked tree would cover those,
but lowering rightly turns a guard into a mask, a switch or a select in a dozen ways, and each would have to vouch for the mark. That was not tried.

## Errors at zeros
The manual promised an error from a key, a store or a condition even at a zero that the statement skips. [That is SAT](bugs/stray_key_at_a_zero_of_a_vast_array.md),
so the promise had a known issue for ever, and its search (intervals, counts, boxes and a sample) was 481 lines of lowering and 60 of the runtime. It caused two bugs of its own.
Now errors are promised at the indices that a statement visits, and `--interpret` visits all. The tests that a NaN or an infinity turns a zero into something else stay, since they decide values.

The reproducer `stray_key_or_store_at_a_zero_goes_unreported` assumes the old promise. `test_a_key_or_store_outside_is_an_error_at_a_nonzero_and_at_any_index_if_interpreted`
in `tests/sparse/test_as_if_dense.py` replaces it: the same statements must fail in all three storages once a nonzero is at fault, and under `--interpret` when only zeros are.
The tests of failing conditions were changed in the same way. Those of the search's own reach were deleted.

Random seed 283 divides by zero in the key of a sum whose array has no nonzero, and now runs on. So `tests/random/compare.py` excuses a missed error if `explain` says
that its line visits only nonzeros. What was printed before it must still be right, and the two compiled runs must still agree in every bit.
That alone would excuse an error at a nonzero too, so a planted mistake that stores nonzeros is never excused. With an empty axis the excuse is still wider than the manual:
nothing tells at which elements the statement fails, nor what the values after it should be.

A second reading added what the changed tests had let go: a `dense` array must still fail at its zeros when compiled, and a statement that skips an error must give the value of its nonzeros.
