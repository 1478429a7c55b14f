# Python returned no outputs of a moved job

**Showed.** `tessel.run(job=...)` of a finished job whose project had moved gave an empty result, whose `files` named the old place.

**Cause.** `summary.json` keeps the paths by which the job finished. The command translates those, but the package did not. On one machine 0.2.0 had hidden this by computing the job again.

**Fix.** Paths under the directory in which it finished are taken from the present one.

**Cost.** None.

**Test.** `test_a_finished_job_returns_its_outputs_after_a_move` in `tests/python/test_values_passed_on.py`.

**Found by** a search of 16550526 by a tester.
