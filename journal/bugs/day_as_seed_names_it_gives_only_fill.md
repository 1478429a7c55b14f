# Day as seed names it gives only fill

**Showed.** `from=2020.046,fill=0` gave only zeros.

**Cause.** A number is seconds since 1970, and `fill` filled a stretch 50 years from any record.

**Fix.** A stretch on none of the recording's days is refused, which also catches a mistyped year. Reading `2020.046` as a date would have been one more guess, and wrong for synthetics that start at 0. Refusing every stretch without samples would have broken hourly windows over a day on which a station failed.

**Cost.** A program that reads days on end from a file of fewer days must stop at the last.

**Test.** `test_fill_does_not_hide_a_mistaken_date` in `tests/files/test_miniseed_times.py`.

**Found by** a search of 074b70fd.
