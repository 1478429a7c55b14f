# A sparse term plus a diagonal or a band was refused for memory

**Showed.** `B = sum[k in R](A[k, i] * A[k, j]) + 0.1 * f64(i == j)` and `B = A + (if abs(i - j) == 1 then 0.1 else 0)` each needed 720 GB for 300,000 rows.

**Cause.** Only `i == j` was made an array to join a pattern, and only before the statement's sums had become sparse arrays.

**Fix.** That is tried again after the sums. Any other condition on all the indices that needs no guard is stored as a sparse array, and serves if it picks few (`emit_with_bands` in `lower/store_queries.cpp`).

**Cost.** More versions of such a statement to compile, and a search for each condition's indices whenever the other terms are sparse. A condition that has no bounds, such as a hash, is tried at every index; before, a vast statement with one was refused at once.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_what_is_made_of_a_sparse_matrix_is_sparse`.

**Found by** a tester of the compiled core.
