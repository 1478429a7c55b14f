# A sum at each index of a band between arrays was refused for memory

**Showed.** `[i in R, j in R where j == low[i]] A = sum[k in 0..3](x[i] * k + x[j])` needed 8 TB for a million rows. With `where i == j` it took a second.

**Cause.** The sum's results were stored for every index, unless the mask could be listed first. Only a mask that named no array was.

**Fix.** So is one whose elements each follow only some of the indices (`has_sums_under_formula` in `lower/store_queries.cpp`).

**Cost.** Where such a mask picks many indices, a search that is given up. With gathered bounds too, two such programs had about 2.5 times as much code to compile.

**Test.** `tests/sparse/test_staying_sparse.py`: `test_a_sum_at_each_index_of_a_band_between_arrays_leaves_it_sparse`.

**Found by** trying variants of [gathered bounds](gathered_bound_visits_every_index.md).
