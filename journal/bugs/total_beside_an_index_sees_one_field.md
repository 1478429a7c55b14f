# A total beside an index saw one field

**Found by.** A review of the checker, and then a new generator of `same_meaning.py`.

**Showed.** With `fn f<R>(x: [R] f64, k: int) = x[k] / sum(x)`, `[i in R] y = f(x, i)` divided by one field's total. Written out, it divides by that of all. No release had this.

**Cause.** A call with an index of one field was given only that field.

**Fix.** [The call is tied to the field](../names-and-fields-once.md#an-index-of-one-field), and gets the whole record.

**Cost.** An instance of the function for each field.

**Test.** `total_beside_an_index` in `tests/language/test_records.py`, and `field_indices` in `tests/random/test_same_meaning.py`.
