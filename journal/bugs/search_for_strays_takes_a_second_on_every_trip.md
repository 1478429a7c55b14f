# The search for stray keys took a second on every trip of a loop

**Showed.** A loop around a sum of a vast sparse matrix, by a key that bounds cannot settle, made one trip a second. At f565d24 it made twenty.

**Cause.** [The search by boxes](stray_key_at_a_zero_of_a_vast_array.md) looked at up to 2^18 of them each time that its statement ran.

**Fix.** Each tile has an allowance of 2^18 boxes for each statement, and a run adds only 512 to what is left (`Appender::allowance`). So cheap searches always end, and dear ones do at first.

**Cost.** Once the allowance is used up, an error that only a dear search would find, and that first arises on a later trip, goes unreported. The results are right. A recovery starts with a full allowance.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_a_search_that_settles_nothing_is_short_on_later_trips`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.

**Since then** errors at skipped zeros are no longer promised, and the search and its tests have gone: see [guards.md](../guards.md).
