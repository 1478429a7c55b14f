# A resident function's files escaped the checks

**Found by.** A check of [a fix](resident_job_overwrites_a_bound_starting_model_despite_output.md).

**Showed.** `output model`, in a function that only the caller calls, replaced a bound starting model.

**Cause.** The check looked at the program without its driver, where nothing calls that function.

**Fix.** It looks at the program with its driver.

**Cost.** None.

**Test.** `test_a_bound_starting_model_is_not_replaced_in_spite_of_output` in `tests/python/test_options_of_resident_jobs.py`.
