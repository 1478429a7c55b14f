# `border clamp` went to the wrong end

**Showed.** `gain[int(log(0))]` gave the last element of an array that does not start at 0, also in the interpreter.

**Cause.** The first index was subtracted from the subscript, and that wrapped.

**Fix.** `kernel/subscripts.h` has the only arithmetic of the three borders, for tables, gathers and the interpreter. It clamps before it subtracts, and `wrap` and `reflect` use the true distance. An affine read whose distance would overflow is picked by index.

**Cost.** None measured.

**Test.** `tests/compiler/test_reads.py`, `test_a_border_serves_the_furthest_subscripts`.

**Found by** the independent review of 7604032.
