# A second reading lets a row filter erase rows

**Found by.** A check of a fix.

**Showed.** P picks that were read with `:phase=1` and written back erased the S picks, if the job had also read one column whole, or had already updated the table.

**Cause.** Any one whole reading satisfied the guard. And no reading of a file that the job has written is noted.

**Fix.** The reader [reports what it left out](../what-a-write-keeps.md#what-was-read), of the job's own writes too. A write needs room for all the rows that any filter chose among.

**Cost.** A job that has read a table both whole and through a filter cannot make it shorter in place.

**Test.** `tests/files/test_partial_updates.py`, and the seeded `test_random_updates.py`.
