# A NetCDF variable was read at its old length after the job had grown its dimension

**Found by.** A tester, from a lead.

**Showed.** A job wrote `a` with 4 records in place of 2, and then read `b` with 2. `--interpret` reads 4, the last two missing.

**Cause.** A dataset that the job has not written is read from the old file, which is replaced only when the job ends.

**Fix.** The table of writes keeps the shapes of those that are pending. A reading is told how long they make its dimensions, and the reader pads it as NetCDF would.
At first such a reading was refused, but that differed from the interpreter and from `netCDF4`, and missed a member's own writes.

**Cost.** One more process for each reading from a file with other pending datasets. A member may not read a variable that an earlier member makes longer.

**Test.** `test_a_variable_is_not_read_at_its_old_length_after_its_dimension_has_grown` in `tests/files/test_what_a_path_means.py`.
