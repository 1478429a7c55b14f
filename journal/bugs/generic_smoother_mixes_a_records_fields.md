# A generic smoother mixed a record's fields

**Showed.** `[i in R] y = sum[j in R](w(i, j) * x[j])` added every field into every other.

**Cause.** A reduction over `R` always ran over all the fields, even with an index that belongs to one.

**Fix.** A pass knows the indices that run over one field. A reduction that uses one stays in that field, and so does a call such as `f(x, i)`.

**Cost.** Such a reduction is checked twice.

**Test.** `tests/language/test_records.py`: `smoother`, `smoother_in_a_function`, `reduction_of_all_fields`.

**Found by** a search of 074b70fd.
