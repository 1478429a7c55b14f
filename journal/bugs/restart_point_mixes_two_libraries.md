# A restart point went on with another library

**Showed.** The answer was neither library's, and the status 0.

**Cause.** As for [a finished job](finished_job_ignores_another_library_on_the_path.md).

**Fix.** The point is checked by the same function.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_also_at_a_restart_point`.

**Found by** a search of 074b70fd.
