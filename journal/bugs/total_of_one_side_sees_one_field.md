# The total of one side saw one field

**Found by.** A check of a fix.

**Showed.** With a record for `x: [R, S]`, `sum[j in R](x[j, s])` covered one field under `[(c, s) in [R, S]]` and `[c in R, s in 0..size(x, 1)]`, and with `p.1` for `s`. No release had this.

**Cause.** Every dimension of an item that differs by field was taken for the field's own, unless the record itself showed it to be shared. And a reduction that named `p` was taken to use all of it.

**Fix.** A dimension is also shared if it comes from a plain region, or measures a shared one. Each part of a tuple has its own tie, and the checked formula decides, not its names.

**Cost.** Such a reduction is checked three times.

**Test.** `test_an_index_that_the_fields_share_belongs_to_none` in `tests/language/test_records.py`.
