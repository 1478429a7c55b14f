# A retry after a failed sync of the log was believed

**Showed.** Found by reading.

**Cause.** A kernel may drop the pages of a failed sync and call the next one a success. The job then forgot lines that were on no disk.

**Fix.** `LogFile` keeps what is not yet synced in memory, and writes it again before it retries.

**Cost.** A second's lines in memory.

**Test.** In `tests/launch`, test_log.py: `test_lines_are_written_again_after_a_failed_sync`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
