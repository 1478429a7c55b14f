# A job that lengthens a NetCDF dimension is applied twice

**Found by.** A check of a fix.

**Showed.** A job reads one variable, and writes a longer one along their dimension. On one machine the same command then computes again, from the padded input. With checkpoints it ends with 75. 0.2.0 does both.

**Cause.** An input's hash takes its length from the dimension, and only datasets that were written count as replaced by the job.

**Not yet fixed.** Nothing was tried, for lack of time. Hashing only the stored length would cure it, but would change the hashes that finished jobs hold.

**Test.** An expected failure in `tests/files/test_what_a_path_means.py`.
