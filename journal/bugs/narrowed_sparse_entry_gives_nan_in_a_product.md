# A narrowed entry of a `sparse` array gave NaN in a product

**Showed.** `sum[j](f32(A[i, j]) * x[j])` gave NaN where 1e-60 met an infinity.

**Cause.** A plain product drops the mark of a sparse zero, since no stored entry is zero. A narrowed one can be.

**Fix.** Such a term is not taken as plain, so it runs as a query and keeps its mark.

**Cost.** None that is known: in a loop that is still a product.

**Test.** `tests/sparse/test_as_if_dense.py`: `test_an_entry_that_narrows_to_zero_wins_against_infinity`.

**Found by** the independent review of 7604032.
