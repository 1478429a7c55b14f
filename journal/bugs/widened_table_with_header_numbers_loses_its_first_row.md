# A widened table lost its first row under `header=numbers`

**Found by.** A search.

**Showed.** pandas's `0,1` became a comment when the matrix gained a column, so the same path then skipped a row. No release had this.

**Cause.** The update turned any header that no longer fitted into a comment.

**Fix.** That write is refused.

**Cost.** None.

**Test.** `test_no_name_or_remark_comes_to_stand_by_other_values` in `tests/files/test_partial_updates.py`.
