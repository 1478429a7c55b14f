# Many sides iterated beyond their limit

**Found by.** A search of 074b70fd.

**Showed.** `cg_many` with `limit = 100` called `watch` with k up to 124, so a history of 100 places ended the job.

**Cause.** A side that had ended a leg stood still until all had, and k counted calls of the operator.

**Fix.** The sides keep in step. When one ends a leg, all pause while it is measured, and the others then go on with their recurrences.

**Cost.** One more call of the operator for each iteration at which some side ends a leg, and none wasted in waiting. The least-squares forms need two more arrays while they measure.

**Test.** `test_each_of_many_sides_has_the_history_that_it_has_alone` in `tests/library/test_outcomes.py`.
