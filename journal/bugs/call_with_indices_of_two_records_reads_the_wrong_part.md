# A call with indices of two records read the wrong part

**Found by.** A search.

**Showed.** `[i in R] y = sum[j in D](term(i, j))` counted one part of the data twice. And `size(D)` under `[R]` was refused, which 0.2.0 ran.

**Cause.** [The call was tied to its first index](unused_index_reads_one_field_at_anothers_indices.md). `size` asked only whether any index of a field was in force.

**Fix.** As there, and `size` asks for an index of its own record.

**Cost.** A call that is given both records and both indices is refused.

**Test.** `indices_of_two_records` and `test_refusal` in `tests/language/test_second_records.py`.
