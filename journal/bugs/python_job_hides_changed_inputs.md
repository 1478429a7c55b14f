# A job from Python remembered no input

**Showed.** With `job=`, a changed input was not refused, and on one machine a second call always failed.

**Cause.** The package's folder `JOB/inputs` had the name of the job's own list of inputs.

**Fix.** The package keeps its files under `JOB/python`, which it makes privately, and refuses if it is another user's.

**Cost.** None.

**Test.** `test_a_job_remembers_its_inputs_and_can_be_repeated` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
