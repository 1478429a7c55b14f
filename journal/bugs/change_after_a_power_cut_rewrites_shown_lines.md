# A change after a power cut rewrote shown lines

**Found by.** The promise check, on seed 880805.

**Showed.** After a power cut of the job's disk, a changed tunable fell before lines that had been shown, and those came again with other values.

**Cause.** `job.frontier` was not synced before a line was shown.

**Fix.** It always is, in one place for one machine and for many. Lines that come within ten times the length of the last sync share the next.

**Cost.** A job with tunables syncs for its lines, for at most a tenth of the time of its command or keeper. A line may appear 0.2 s later.

**Test.** The planted bug "the frontier is not synced" in `tests/faults/test_simulated_histories.py`, and `test_no_line_is_shown_before_the_frontier_is_synced` in `tests/launch/test_histories.py`.
