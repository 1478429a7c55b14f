# A resident job ignored `--trap-nan`

**Found by.** A search.

**Showed.** A call returned NaN.

**Cause.** The program is checked again with its driver, and that got only the declared parameters.

**Fix.** It gets the option too.

**Cost.** None.

**Test.** `tests/python/test_options_of_resident_jobs.py`.
