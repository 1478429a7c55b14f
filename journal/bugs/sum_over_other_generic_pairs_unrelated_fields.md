# A sum over another generic paired unrelated fields

**Found by.** A search.

**Showed.** `[i in R] y = sum[j in D](x[i] * data[j])` gave each field of `x` one part of the data. 0.2.0 did so too, or failed.

**Cause.** A formula goes by one set of fields, and the two records' shapes agreed.

**Fix.** A reduction that stays within a field is refused if its own regions are unrelated to that field's. To compute it would take a formula that goes by two sets of fields at once.

**Cost.** That refusal, whose message says to take `x[i]` out of the sum.

**Test.** `test_refusal` in `tests/language/test_second_records.py`.
