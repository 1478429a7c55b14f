# A call that fetches overtook an error of its own statement

**Showed.** In `y = 1 div c + f(i)`, where `f` reads a large array, an error of `f` was reported though the division failed at an earlier index. If `f` never ended for the value that the division refuses, the job hung.

**Cause.** [Such a call is made first](row_loop_ships_the_whole_vector.md), in a sweep of its own.

**Fix.** That sweep also makes those of the statement's checks that need no result of such a call, in their order.

**Cost.** They are made twice. A check of the call's own result, or in a second such call, still comes after the call at every index, as it does after a gather or an inner reduction. Both errors are then true ones, and the manual does not say which is reported.

**Test.** `test_a_call_that_fetches_does_not_overtake_an_error` in `tests/at_scale/test_fetched_tables.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
