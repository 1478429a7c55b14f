# The total of one side still saw one field

**Found by.** A check of [a fix](total_of_one_side_sees_one_field.md).

**Showed.** `s in 0..shape(x).1`, and `q in axis(x, 1)` in a tied function, were taken for indices of one field. In a statement, a reduction over `axis(x, 1)` was refused. No release had this.

**Cause.** Only a dimension that was an argument, and only in a statement, was seen to be shared.

**Fix.** So is a part of `shape(x)` and the like, and a tied function asks its caller's names. A reduction that takes only a shared dimension has one result.

**Cost.** None.

**Test.** `test_an_index_that_the_fields_share_belongs_to_none` in `tests/language/test_records.py`.
