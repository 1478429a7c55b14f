# A link that was made after a write spoiled the restart point

**Found by.** A review of [restart points](../restart-points.md).

**Showed.** A job on one machine wrote a file. Somebody then made a link to it, and the resumed job read the file by that name. It ended with 75, and removed its point.

**Cause.** At the write nothing showed that the job might read the file, so the point had no copy. The published file might have had a later write's values.

**Fix.** Writes on one machine have hashes now, so the worker can tell. It gives the point a second name for the file, in case the job replaces that and is then killed. If the values are gone, the point is kept and the command refused.

**Cost.** None beyond [the hashes](restored_finished_job_on_one_machine_starts_over.md).

**Test.** `test_it_outlasts_reading_a_file_back_through_a_link` in `tests/launch/test_one_machine.py`.
