# miniSEED drift moves the window

**Showed.** `from=` was 50 samples off after 500 s of a drifting clock.

**Cause.** Each record followed the last if it was within half a sample, and those differences added up.

**Fix.** Only the stretch's records are placed, and one that has drifted by half a sample goes to its own time. Placing every record by its time would make gaps of mere jitter. One channel read whole stays in order, as libmseed has it.

**Cost.** A long stretch of a drifting clock needs `fill`, which then takes the place of one sample at each step.

**Test.** `test_a_drifting_clock_moves_no_sample_from_its_time` in `tests/files/test_miniseed_times.py`.

**Found by** a search of 074b70fd.
