# A sparse matrix times a taper was refused for memory

**Showed.** `[i in R, j in R] B = A * exp(-abs(x[i] - x[j]))` needed 720 GB for 300,000 rows of three entries.

**Cause.** Zeros stay zeros only if the other factor is finite, and no cheap test showed that of an `exp` that follows both indices.

**Fix.** It is at most 1 if its operand is finite and not positive. That is seen from squares, `abs`, `sqrt`, and the signs of factors that follow fewer indices (`Bounds` in `lower/hazards.cpp`).

**Cost.** A pass over each such factor. An `exp` whose operand has no evident sign visits every index, as any factor does that has no bound; `nonzero(A)` spares that.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_what_is_made_of_a_sparse_matrix_is_sparse` and `test_a_taper_that_overflows_still_spreads_its_nans`.

**Found by** a tester of the compiled core.
