# Open: `*=` by key makes a sparse array of complex numbers dense

**Showed.** `[e in 0..6] A[e div 2, e div 2] *= 3` on a vast `sparse` matrix of `c128` is refused for 16 TB.

**Cause.** The statement multiplies every other element by 1, which changes a complex number that has an infinity, a NaN or a -0. So `lower/scalings.cpp` may not leave those alone.

**Fix.** None has been tried.

**Cost.** None.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_scaling_by_key_leaves_complex_numbers_sparse`, which is expected to fail.
