# A tuple that replaced a named table exchanged or erased its columns

**Found by.** A search.

**Showed.** `event,time`, read as `(time, event)` and written back as a tuple, had its times below `event`. A table of which one column was read lost its stations' names.

**Cause.** An array without names was compared with the table only by its width.

**Fix.** It is refused unless one reading took all the columns in the file's order.

**Cost.** Two columns that were read one by one must be written back as a record.

**Test.** `test_no_name_or_remark_comes_to_stand_by_other_values` in `tests/files/test_partial_updates.py`.
