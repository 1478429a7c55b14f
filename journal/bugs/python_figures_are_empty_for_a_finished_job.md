# Python figures are empty for a finished job

**Showed.** `figures` was empty if the job had finished before the call.

**Cause.** Only this command's events were read.

**Fix.** The job's own are read then.

**Cost.** None.

**Test.** `test_a_finished_job_gives_its_figures_again` in `tests/python/test_given_values.py`.

**Found by** a search of 074b70fd by a tester.
