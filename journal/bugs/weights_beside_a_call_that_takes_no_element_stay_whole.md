# Weights beside a call that takes no element stayed whole

**Found by.** A check of [our fix](tuple_beside_a_field_in_a_function_is_refused.md).

**Showed.** `sum[i in R](taper(x, i) * (1, 2) * x[i])` was a pair. So was `sum[i in region_of(m)]((1, 2) * i * m[i])`, for which 0.2.0 gave one number.

**Cause.** The fix no longer counted a call as the field's data if it read only the region. And in a reduction, any tuple that follows an index was taken for that index.

**Fix.** Such a call counts again, unless it gives a tuple. Beside a named record, the tuple is shared out if the reduction has one dimension, and is otherwise refused as ambiguous.

**Cost.** That refusal.

**Test.** `weights_beside_a_taper` in `tests/language/test_second_records.py`.
