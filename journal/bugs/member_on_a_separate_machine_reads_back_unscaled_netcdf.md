# A member on a separate machine read back unscaled NetCDF

**Found by.** A search of bee01f0a.

**Showed.** With no shared directory, a member wrote a variable of a file in `--output`, and read it back. It got the fill value in place of NaN, and no scale, with status 0.

**Cause.** [The earlier fix](member_on_a_separate_machine_reads_back_other_values.md) borrows the old file for its attributes, but the submitter lent only those below `--input`.

**Fix.** It lends HDF5 and NetCDF outputs, as it did SEG-Y ones. We first lent every output, and the test that nothing else is lent rightly failed.

**Cost.** A holder of the job's keys can read those files too.

**Test.** `test_also_outside_the_input_directory` in `tests/files/test_writing_what_is_lent.py`.
