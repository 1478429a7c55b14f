# A year-old job lost its build when it was moved

**Found by.** A search of 074b70fd's stored jobs.

**Showed.** A job that began over a year before, and whose project had just been moved, lost its kept build in an upgrade.

**Cause.** The year counted from when the job began.

**Fix.** It counts from when the directory is first found missing. Renewing the note at each run would not do for a job that has been stopped for a year.

**Cost.** An abandoned build stays longer.

**Test.** `test_a_missing_job_has_a_year_from_when_it_is_missed` in `tests/launch/test_kept_builds.py`.
