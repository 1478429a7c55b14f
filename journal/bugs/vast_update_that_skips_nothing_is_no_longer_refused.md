# A vast masked update that could skip nothing ran for days, where it had been refused

**Showed.** `[i in R, j in R where sin(f64(i) * j) > 2] A += 1` on a `sparse` matrix of 10^7 rows did not end. Nor did a mask that hashes `p[i]` and `p[j]`. At f565d24 both were refused at once.

**Cause.** Only a sweep without a support was judged hopeless. [Since supports know of arrays and of checks on subscripts](band_between_arrays_visits_every_index.md), every such sweep has one.

**Fix.** If the support has no other use of an index, each tile tries it on 64 fixed blocks, and gives up if over an eighth would be visited (`Appender::hopes_in_arrays`, `skips_little`).

**Cost.** None: all that is refused was refused at f565d24. A mask with arithmetic on the indices themselves is still evaluated wherever it may hold, however long that takes.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_vast_update_that_can_skip_nothing_is_refused_at_once`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
