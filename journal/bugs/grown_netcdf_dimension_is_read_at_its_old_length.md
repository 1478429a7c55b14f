# Open: a NetCDF variable is read at its old length after the job has grown its dimension

**Showed.** A job wrote `a` with 4 records in place of 2, and then read `b` with 2. `--interpret` reads 4, the last two missing.

**Cause.** A dataset that the job has not written is an input, and inputs are replaced only when the job ends. The interpreter replaces them at once.

**Not fixed; no fix was built.** A program that adds a record to each variable in turn needs the old length, and works today. Padding would change its answer, and refusing would break it. The other way to agree is for the interpreter to put off its writes too.

**Test.** `test_a_variable_is_as_long_as_the_dimension_that_the_job_has_grown` in `tests/files/test_limits_of_formats.py`, which is expected to fail.

**Found by** a tester, from a lead.
