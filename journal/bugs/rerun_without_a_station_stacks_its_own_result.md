# A rerun without one input stacks its own result

**Found by.** A check of a fix.

**Showed.** A file was taken out of a globbed folder that also holds the output. The next run from the start on one machine read that output too, with status 0.

**Cause.** [A list that has lost a file](removed_bad_station_fails_the_job_for_good.md) is dropped whole.

**Not yet fixed.** Nothing was tried. Only the lost names should go.

**Test.** An expected failure in `tests/launch/test_open_reruns.py`.
