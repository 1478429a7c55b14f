# A job with unpublished outputs lost its build

**Showed.** After an upgrade its command was refused.

**Cause.** The keeper and the nodes shared one hold on the build, which the nodes released at the job's end.

**Fix.** The keeper has its own.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_so_does_one_that_could_not_publish`.

**Found by** a search of 074b70fd.
