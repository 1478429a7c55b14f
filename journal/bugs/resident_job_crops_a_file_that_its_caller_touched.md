# A resident job cropped a file that its caller had touched

**Found by.** A check of a fix.

**Showed.** After `touch`, or a new attribute, a window replaced its whole dataset.

**Cause.** The new guard forgot a file's readings whenever its stamp changed.

**Fix.** They are forgotten only if the file has gone, or if a new reading finds other fields, or the same reading another shape.

**Cost.** If the caller puts a smaller file there, the job must read it again before it can replace it.

**Test.** `test_a_resident_job_forgets_what_it_left_out_only_with_the_file` in `tests/files/test_partial_updates.py`.
