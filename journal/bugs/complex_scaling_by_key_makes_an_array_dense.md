# `*=` by key made a sparse array of complex numbers dense

**Showed.** `[e in 0..6] A[e div 2, e div 2] *= 3` on a vast `sparse` matrix of `c128` was refused for 16 TB.

**Cause.** Multiplying by 1 changes a complex number that has an infinity, a NaN or a -0, so `lower/scalings.cpp` left complex arrays out. But the checker [spares an element whose product is 1](complex_scatter_spoils_an_untouched_infinity.md).

**Fix.** The lowering knows that form, and applies it to the updated elements alone.

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_scaling_by_key_leaves_complex_numbers_sparse`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
