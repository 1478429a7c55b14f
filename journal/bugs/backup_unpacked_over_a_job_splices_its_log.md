# A backup that was unpacked over a job spliced its log

**Found by.** A search of 16550526.

**Showed.** An old closing line took the place of a later line, with status 0.

**Cause.** Later facts have other names, so they outlived the unpacking, while the log and the summary went back.

**Fix.** The summary says how many changes had been made. If the facts have more, the command is refused.

**Cost.** None.

**Test.** In `tests/launch/test_finished_jobs.py`: `test_a_backup_that_is_unpacked_over_its_job_is_refused`.
