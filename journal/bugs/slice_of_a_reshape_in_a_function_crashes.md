# A slice of a reshape in a function crashed

**Showed.** `reshape(x, [0..n, 0..8])[i, 0..8]` in a function ended with status 70.

**Cause.** A long slice is made in a function of its own, which was not passed the caller's regions.

**Fix.** `share` passes every variable that such a function reads.

**Cost.** None.

**Test.** `tests/language/functions/slice_of_a_reshape.tsl`.

**Found by** the independent review of 7604032.
