# A raised limit added no iterations

**Showed.** If a `for` with files followed the loop, a finished job printed the new limit beside the old result.

**Cause.** The change fell after the last iteration, when the loop had been left.

**Fix.** Such a job runs from the start with the new limit, and says so. See [one history](../one-history.md).

**Cost.** All its iterations are computed again.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_a_raised_limit_counts_although_other_iterations_follow_its_loop`.

**Found by** a search of 074b70fd.
