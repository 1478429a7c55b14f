# A helper in a tied function gave every field

**Found by.** Two checks of a fix.

**Showed.** In a function with an index of one field, `x[k] - first(x)` gave a record, with a result for every field. No release had this.

**Cause.** The helper got no index, so it was not [tied](../names-and-fields-once.md#an-index-of-one-field).

**Fix.** It inherits the tie, unless it computes whole arrays or prints, [or gives one result anyway](total_of_a_record_depends_on_its_caller.md).

**Cost.** Such a helper is checked three times.

**Test.** `helper_without_the_index` in `tests/language/test_records.py`, and `field_indices` in `tests/random/test_same_meaning.py`.
