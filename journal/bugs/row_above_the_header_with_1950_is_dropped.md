# A row above the header that held 1950 was dropped

**Found by.** A check of a fix.

**Showed.** `ANMO,34.9,1950`, sorted above the header, vanished.

**Cause.** A year excused a line as a title.

**Fix.** The year must be its only number, and its first word no code in capitals.

**Cost.** None.

**Test.** `tests/files/test_doubtful_lines.py`.
