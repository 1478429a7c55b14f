# Python returned an earlier call's outputs

**Showed.** With `job=`, old files in the job's outputs came back as this call's.

**Cause.** Whatever lay in the folder was loaded.

**Fix.** The files that the job's summary lists are loaded. The interpreter keeps no summary, so there it is the files that the call replaced.

**Cost.** None.

**Test.** `test_an_earlier_calls_outputs_are_not_returned` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
