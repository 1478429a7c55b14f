# A second reading lets a row filter erase rows

**Found by.** A check of a fix.

**Showed.** P picks that were read with `:phase=1` and written back erased the S picks, if the job had also read one column whole, or had already updated the table.

**Cause.** Any one whole reading satisfied the guard. And no reading of a file that the job has written is noted.

**Not yet fixed.** The first half is fixed, at no cost: a whole reading excuses fewer rows only if no reading was filtered. Nothing was tried for the second.

**Test.** An expected failure in `tests/files/test_partial_updates.py`.
