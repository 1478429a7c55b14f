# A NetCDF variable was read at its old length after the job had grown its dimension

**Showed.** A job wrote `a` with 4 records in place of 2, and then read `b` with 2. `--interpret` reads 4, the last two missing.

**Cause.** A dataset that the job has not written is read from the old file, which is replaced only when the job ends.

**Fix.** The reading is refused, and the message says to read before the write. Padding would silently change the answer of a program that adds a record to each variable in turn.
A member of an `each` is not yet refused if the write was its own.

**Cost.** Such a program must read all its variables first. Reading from a file that the job has added to starts one more process.

**Test.** `test_a_variable_is_not_read_at_its_old_length_after_its_dimension_has_grown` in `tests/files/test_what_a_path_means.py`. Its case for `each` is expected to fail.

**Found by** a tester, from a lead.
