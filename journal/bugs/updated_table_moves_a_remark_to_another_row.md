# An update moved a remark to another row

**Found by.** A search.

**Showed.** A job dropped a table's first row. Its remark `# clock wrong` then stood beside a good pick, and the last row's was gone.

**Cause.** Remarks were kept by their rows' numbers, however many rows were written.

**Fix.** If the count changes, each old row that had a remark is kept as a comment at the end. With the same count, row k replaces row k, as a SEG-Y trace does under its header: a sort cannot be told from new values.

**Cost.** None.

**Test.** `test_no_name_or_remark_comes_to_stand_by_other_values` in `tests/files/test_partial_updates.py`.
