# An untouched NetCDF output counted as changed

**Found by.** A check of a fix.

**Showed.** A finished job's command computed everything again, or after an update in place ended with 75. 0.2.0 does so with checkpoints.

**Cause.** The hash of a staged dataset was compared with that of the merged one, which has the file's marks for missing values, and perhaps its own type.

**Fix.** An output is hashed as it was staged: without marks, and with integers of 64 or 32 bits. A first try took the type from the write's placement, which a finished job does not keep. A staged dataset's hash is what it was in 0.2.0. That was compared for `f64`, `f32`, `int` and `bool`, and at first was not so.

**Cost.** A change to only the attributes of an output is not noticed.

**Test.** `test_a_finished_job_knows_its_datasets_as_they_are_merged` in `tests/files/test_updates_in_place.py`.
