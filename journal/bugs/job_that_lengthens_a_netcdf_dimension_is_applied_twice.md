# A job that lengthens a NetCDF dimension is applied twice

**Found by.** A check of a fix.

**Showed.** A job reads one variable, and writes a longer one along their dimension. On one machine the same command then computes again, from the padded input. With checkpoints it ends with 75. 0.2.0 does both.

**Cause.** An input's hash takes its length from the dimension, and only datasets that were written count as replaced by the job.

**Fix.** Before such a write is published, `inputs.lengthened` gets the hash that each of those inputs will have once it is padded. An input with that hash counts as replaced by the job. With any other, its user has changed it.

**Not chosen.** Hashing only the stored length would hide a user's lengthening, and let a run from the start read the padding. Excusing every variable along the dimension would hide a user's edits.

**Cost.** One more process for each HDF5 input that is written to, and two more readings of each variable that is padded.

**Test.** `test_a_job_that_made_its_input_longer_stays_finished` in `tests/launch/test_own_results.py`.
