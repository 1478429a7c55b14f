# A finished job on one machine starts over when its limit is raised

**Showed.** It computes every iteration again. The answer is right.

**Cause.** It keeps no restart point once it has finished, and a short job never makes one.

**Fix.** Open. Going on would also change what any other new value means there, which now holds from the start, as 0.2.0 documents.

**Cost.** The iterations already made.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_finished_job_on_one_machine_goes_on_when_its_limit_is_raised`.

**Found by** a review of the manual.
