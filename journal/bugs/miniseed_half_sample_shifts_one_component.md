# Simultaneous miniSEED samples went to different columns

**Showed.** At 100 Hz, stamped at .005 s and read from midnight, a channel that began before midnight was one place away from one that began after it.

**Cause.** Each record was rounded by itself, with halves away from zero.

**Fix.** A record is placed by the last one that was placed by its own time, in any channel, if that leaves it within 0.51 samples of its time. Rounding halves upwards would still part two channels whose stamps differ by a microsecond.

**Cost.** None.

**Test.** `test_simultaneous_samples_halfway_between_two_places_go_to_one` in `tests/files/test_unusual_forms.py`.

**Found by** a search of 16550526 by a tester.
