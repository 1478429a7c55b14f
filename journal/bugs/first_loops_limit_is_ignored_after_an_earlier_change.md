# The first loop's limit was ignored after an earlier change

**Showed.** The job ran from the start, and gave the old limit's result.

**Cause.** The first fix of [a raised limit](raised_limit_adds_no_iterations.md) put the change where the previous one fell.

**Fix.** It becomes the job's first value.

**Cost.** None.

**Test.** In `tests/launch`, test_finished_jobs.py: `test_also_after_an_earlier_change`.

**Found by** a check of a fix.
