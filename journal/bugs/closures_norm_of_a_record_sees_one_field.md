# A closure's norm of a record saw one field

**Found by.** A check of a fix.

**Showed.** With `fn noise(k) = norm(x) * ...`, `[i in R] y = noise(i)` took the norm of one field. No release had this.

**Cause.** [The fix for closures](generic_smoother_in_a_closure_mixes_fields.md) narrowed all that they capture.

**Fix.** A name that stands only in calls that use none of the function's own names keeps all its fields. One that is needed both ways is refused.

**Cost.** Such a function must name its total with `let`.

**Test.** `tests/language/test_records.py`.

**Since then** [one rule](../names-and-fields-once.md#an-index-of-one-field) has replaced this fix.
