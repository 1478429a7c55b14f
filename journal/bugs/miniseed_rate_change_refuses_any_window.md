# A change of rate had every window of a miniSEED file refused

**Found by.** A search of 074b70fd.

**Showed.** No stretch of a day could be read if the channel's rate changed at another time.

**Cause.** The rates of all records were compared, also outside the window.

**Fix.** Only the stretch's own records count.

**Cost.** None.

**Test.** `test_a_stretch_has_the_rate_of_its_own_records` in `tests/files/test_miniseed_times.py`.
