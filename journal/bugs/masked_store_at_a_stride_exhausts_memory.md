# A masked store at a stride exhausted memory

**Showed.** `[i in Line where 1000 * i < n] comb[1000 * i] = 1` took 16 GB for an array of 16 MB.

**Cause.** The last tile was given a copy of the whole box that the subscripts would reach without the mask.

**Fix.** The kernel checks each such store before it makes it, so the operand is cut down to the array.

**Cost.** None.

**Test.** `tests/compiler/test_bounds.py`.

**Found by** the independent review of 7604032.
