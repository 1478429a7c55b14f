# A sparse matrix stored to one layer of a stack was refused for memory

**Showed.** `for k in 0..3 { [i in R, j in R] T[k, i, j] = A }` needed 720 GB for 300,000 rows, and so did `+=`.

**Cause.** A store had a pattern only if its target's subscripts were exactly its indices.

**Fix.** If the target starts sparse, subscripts that are one safe value may stand among those (`stores_to_layer` in `lower/store_queries.cpp`). It visits the value's nonzeros and the layer's old ones.

**Cost.** Finding the old ones takes the time of all the stack's entries, so layers of up to 2^24 indices are still stored whole.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_what_is_made_of_a_sparse_matrix_is_sparse`.

**Found by** a tester of the compiled core.
