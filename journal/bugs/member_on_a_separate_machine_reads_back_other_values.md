# A member on a separate machine read back other values

**Found by.** A check of a fix.

**Showed.** Without a shared directory it got a table's columns in another order, a fill value in place of NaN, or no trace headers.

**Cause.** Its private copy was made without the old file, which its machine lacks.

**Fix.** It borrows that, as the job does. For NetCDF that was not enough: with a file on loan, the HDF5 process took every read for one of that file, those of the copy too.

**Cost.** None.

**Test.** `test_a_member_reads_back_a_table_in_the_order_of_its_old_columns`, and the next, in `tests/files/test_writing_what_is_lent.py`.
