# A closure with the shape of a record was refused

**Found by.** A check of a fix.

**Showed.** `fn g(k) = x[(k + 1) % shape(x)]` no longer compiled. No release had this.

**Cause.** [The rule for totals](closures_norm_of_a_record_sees_one_field.md) took `shape(x)` for one.

**Fix.** `shape`, `low`, `high` and `region_of` are of one field.

**Cost.** None.

**Test.** `tests/language/test_records.py`.

**Since then** [one rule](../names-and-fields-once.md#an-index-of-one-field) has replaced this fix.
