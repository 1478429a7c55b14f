# Storage changed what `+=` gives

**Showed.** Updates that cancel wiped out an element of a sparse array, and nine `+= 1` on an `f32` of 2^24 were regrouped.

**Cause.** `apply_updates` summed the old element and the terms of all waiting statements together.

**Fix.** Each waiting update carries a stamp of its statement. An element takes its stores and sums in the program's order; a statement's terms are
summed in 64 bits, rounded and added, as in a dense array. The exception has left the manual, and its redrawing has left the oracle.

**Cost.** Updates that add travel with 8 more bytes each (an `f32` with 4 more), also on one process. Mixed stores and sums take one sort, where they
took three and a look-up. The image of waiting stores in a checkpoint has changed.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_each_statement_adds_its_own_total`, `test_terms_that_cancel_leave_a_negative_zero`.

**Found by** the independent review of 7604032.
