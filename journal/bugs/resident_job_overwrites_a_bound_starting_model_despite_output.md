# A resident job overwrote a bound starting model in spite of `--output`

**Found by.** A search.

**Showed.** `--bind model=start.npy --output results` replaced `start.npy`.

**Cause.** As for [a stale input](resident_job_reads_a_stale_npy_beside_an_edited_table.md).

**Fix.** The same. A check found that it first missed the functions that only the caller calls, so it now looks at the program with its driver.

**Cost.** None.

**Test.** `tests/python/test_options_of_resident_jobs.py`.
