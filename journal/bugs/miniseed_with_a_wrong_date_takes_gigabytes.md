# miniSEED with a wrong date takes gigabytes

**Showed.** A file of 2 kB took 2 GB before it was refused.

**Cause.** The row was made before gaps were looked for.

**Fix.** They are found from the records' places.

**Cost.** None.

**Test.** `test_a_gap_is_refused_before_room_is_made_for_it` in `tests/files/test_miniseed_times.py`.

**Found by** a search of 074b70fd.
