# Members read the wrong elements from the second time that an `each` ran

**Showed.** Members shifted an array by a `param`. The first pass was right and the later ones were wrong, with status 0, on one process.

**Cause.** A binding and a spare halo took two arrays of one declaration to have the same ghosts. But a far shift sizes them from a value, and members keep their engine from one run to the next. So a kernel used the old distance between rows.

**Fix.** Both compare the formats themselves (`Format::lies_like`). See [what workers keep](../what-workers-keep.md).

**Cost.** Thirteen more words are compared for each operand of a sweep.

**Test.** `test_members_shift_by_a_variable_in_a_loop_that_runs_again` in `tests/runtime/test_what_is_kept.py`.

**Found by** a search of 074b70fd.
