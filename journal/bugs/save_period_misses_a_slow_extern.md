# The period of saves missed a loop of slow `extern` calls

**Showed.** With `--save-period 1`, nothing was saved for 12 s.

**Cause.** A long iteration is split by work that is reckoned from sizes, and nobody can price a function in C.

**Fix.** In a program that has an `extern`, the workers confer after some trips of each inner loop, and make an [interim save](../interim-saves.md) if one is overdue. A fixed price for each call was not built: any price is wrong by a factor of a million for some function. [Some loops are still not saved](some_loops_offer_no_save.md).

**Cost.** Such a program has one more round for every 256 quick trips of an inner loop, or for each slow one.

**Test.** `test_the_period_of_saves_holds_in_a_loop_of_slow_extern_calls` and `test_a_stop_keeps_such_a_loops_trips` in `tests/faults/test_members_trips.py`.

**Found by** a search of 074b70fd.
