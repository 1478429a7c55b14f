# `clean` removed a user's own folder

**Found by.** A search of 074b70fd's stored jobs.

**Showed.** A folder `job-17` of another program, with a script called `job` and a marker called `finished`, was removed with its results.

**Cause.** Any name that began with `job-` passed for a store's.

**Fix.** The name must have a store's 16 hexadecimal digits.

**Cost.** None.

**Test.** `tests/launch/test_clean.py`.
