# A finished job with pieces lost its build

**Showed.** After an upgrade a lost piece could not be written again.

**Cause.** The keeper released the build of any finished job without tunables.

**Fix.** It keeps it for pieces too.

**Cost.** The copy stays until the job is removed.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_finished_job_with_pieces_keeps_its_build`.

**Found by** a search of 074b70fd.
