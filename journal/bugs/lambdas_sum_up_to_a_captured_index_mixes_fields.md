# A lambda's sum up to a captured index mixed fields

**Found by.** A check of a fix.

**Showed.** `fn() = sum[j in R where j <= i](x[j])` added a record's fields together.

**Cause.** Only a function's own names tied a reduction to one field.

**Fix.** A captured index does too.

**Cost.** None.

**Test.** `tests/language/test_records.py`.
