# A slow delivery never finished

**Showed** If the submitter's disk took over 30 s, and a second for each 5 MB, the epoch ended. A job without checkpoints was lost at its last step; any other would try for ever.

**Cause** A timeout took work for absence. And the time that a broken transfer had taken counted against the 30 s for another try.

**Fix** Once connected, a sender waits for as long as the connection lasts; the kernel ends it if the other machine falls silent. Only time without a connection counts against the 30 s.

**Cost** A keeper that is suspended in the middle of a delivery holds the job up until it is continued or killed.

**Test** `tests/files/test_deliveries.py`, `test_a_delivery_waits_for_the_submitters_disk_however_slow`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
