# A misfit argument ended a resident job

**Showed.** After a value was refused, a default divided by its stand-in; and a vast array was made before its argument's shape was compared.

**Cause.** The driver went on to the last parameter before it asked whether all had been read.

**Fix.** Nothing that uses another argument is computed once one is refused. A request says how many numbers each argument has, and a large array is not made
for fewer.

**Cost.** A round for each parameter that uses another. The request's format changed.

**Test.** `test_no_misfit_argument_ends_the_job` in `tests/python/test_exact_results.py`.

**Found by** the independent review of 7604032.
